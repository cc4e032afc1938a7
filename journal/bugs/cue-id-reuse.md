# A reused cue ID got 204 and never fired

**Found by** a model that tested the backend API, and one that tested the core.

**Symptom.** An `id` that was reused after 12 hours got 204, and a region that had not compacted its log discarded it. A store that returned with
an old file replaced the new cue everywhere. Before the local compaction, the same post got 409.

**Cause.** All posts of an ID shared one key, whose merge kept the earliest post, however old.

**Fix.** The key includes the post's time, so no post replaces another. The index picks the first post within 12 hours of the latest, and a
reservation ignores older posts.

**Rejected.** "The later post wins if it is 12 hours later" is not associative. "The later post always wins" lets a repetition in a cut-off region
move a cue's age and expiry.

**Cost.** None. The file format is unchanged. A store of a440b97 keeps the old behaviour until it is upgraded.

**Tests.** `TestIDIsFreeAfterMaxLifetimeAlthoughStoresHoldItsOldCue`, and `TestSecondPostOfAnIDDoesNotOutliveTheFirst` for the rule that stays.

# Two contents of one millisecond hid their conflict

**Found by** a model that tested the fixes of cues.

**Symptom.** Two partitioned regions each accepted a content for one ID. Afterwards a repetition got 204 although the viewer had fired the other content, for 8 of 30 IDs.

**Cause.** A log entry's key was the show, the ID and the time of the post. Two posts of one millisecond merged into one, so [no rival was left](cue-confirmed-beside-another-content.md).

**Fix.** The key includes the expiry and a hash of the data. Keys are neither stored nor sent.

**Cost.** One hash for each key. A store of a440b97 still keeps one of the two contents.

**Test.** `TestContentsOfOneMillisecondContestEachOther` failed without the fix.

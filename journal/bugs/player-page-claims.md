# The player page showed expired cues as current, and claimed that the host had ended the show

**Found by** a model that tested the pages in Chromium.

**Symptom.** It said so after a host's crash, and to an early viewer of the next show with that name.

**Cause.** `onCue` did not give a cue's lifetime. The page had one text for `ended`, although a connected player gets that state only for an absence or an earlier show.

**Fix.** A cue has `ttlMs`, and the page marks it when it expires. A viewer who has seen the show reads that the host has been away, and any other that the show is not live.

**Cost.** None. The cues of an older origin have no lifetime, and are never marked.

**Test.** `TestPlayerPageClaimsNeitherAnEndByTheHostNorAnExpiredCue`.

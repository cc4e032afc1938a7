# A join ignored `MaxBitrate` until the next keyframe

**Found by** a model that tested the viewer SDK. With a limit of 300 kbit/s, each join without a pass got 744 to 2,503 kbit/s for 2 s.

**Cause.** The limit traveled only in feedback, and a sender picks its first rendition before any feedback. Resumes had the same gap.

**Fix.** A join or resume request ends with the limit.

**Rejected.** The continuation would have been the natural carrier, but released relays reject one with unknown bytes.

**Cost.** An optional field of 4 bytes, which earlier relays ignore.

**Test.** `TestJoinWithoutAPassObeysMaxBitrate`.

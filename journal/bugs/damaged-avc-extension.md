# A damaged High profile extension gave a show without video

**Found by** a model that tested the fixes of hosts and ingest.

**Symptom.** An RTMP encoder stayed connected, but viewers got no picture, and the log had no warning.

**Cause.** Any parse error discarded the whole decoder configuration, although its parameter sets precede the extension.

**Fix.** Parameter sets that were read are used. It has no cost.

**Test.** `TestVideoConfigMayHaveADamagedExtension`.

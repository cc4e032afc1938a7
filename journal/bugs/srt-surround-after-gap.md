# Over SRT, a gap ended surround sound for the rest of the show

**Found by** a model that tested clients and ingest.

**Symptom.** After an outage of 1.5 s, the picture returned, and AAC in 5.1, 2.1 or quad did not.

**Cause.** ffmpeg describes those layouts only in its first frame. A gap starts a new audio process, which never got that description.

**Fix.** The server keeps the latest program config element, and gives it to each new process.

**Cost.** None.

**Test.** `TestSurroundSoundReturnsAfterAGap`.

# Over SRT, a change of the audio's format broke the sound

**Found by** a model that tested clients and ingest.

**Symptom.** After AAC changed from 48 to 16 kHz, viewers heard half of the sound. After a change of Opus's channels, or from Opus to AC-3 in DVB signalling, they heard none.

**Cause.** Only a new stream type replaced ffmpeg. But ffmpeg reads the descriptors of the PMT once, and dates the later frames of a PES packet by the first sample rate.

**Fix.** ffmpeg gets AAC one frame at a time. A change of the codec's descriptors, or of the sample rate of MPEG audio or LATM, replaces the process.

**Failed attempt.** AAC's process was first replaced too. On a busy machine, seed 1 of `TestIngestSurvivesEncoderFaults` then lacked 0.6 s of sound.

**Cost.** The sound waits for ffmpeg to load at such a replacement.

**Test.** `TestSoundSurvivesAChangeOfFormatInMPEGTS`.

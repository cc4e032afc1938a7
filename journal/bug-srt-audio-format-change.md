# Over SRT, a change of the audio's format broke the sound

**Found by** a model that tested clients and ingest.

**Symptom.** After AAC changed from 48 to 16 kHz, viewers heard half of the sound. After a change of Opus's channels, or from Opus to AC-3 in DVB signalling, they heard none.

**Cause.** Only a new stream type replaced ffmpeg. But ffmpeg reads the descriptors of the PMT once, and dates the later frames of a PES packet by the first sample rate.

**Fix.** Over MPEG-TS, a change of the sample rate or of the codec's descriptors replaces the process too.

**Cost.** The sound waits for ffmpeg to load at such a change.

**Test.** `TestSoundSurvivesAChangeOfFormatInMPEGTS`.

# Over RTMP, 5.1 sound was lost, and 60 slices disconnected the encoder

**Found by** a model that tested hosts.

**Symptom.** ffmpeg's AAC for 5.1(side) or 2.1 gave no audio and no warning. A picture of over 50 NAL units was "malformed".

**Cause.** Those layouts are in a program config element, which the library's parser of the configuration drops. Its parser of NAL units has a limit of 50.

**Fix.** The element goes in front of each ADTS frame, and the demuxer converts the NAL lengths itself.

**Cost.** About 10 bytes per frame on the pipe to ffmpeg.

**Test.** `TestRTMPCarriesSurroundSoundAndManySlices`.

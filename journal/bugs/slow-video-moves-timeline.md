# Over SRT, slow video was moved against its sound for the whole show

**Found by** a model that retested [the fix for slides](slow-video-stops-sound.md).

**Symptom.** At 1 fps with B-frames or in MPEG-2, the picture stayed 0.7 to 0.9 s ahead. A simulation of ffmpeg's muxer showed errors of up to 4.3 s, also before that fix.

**Causes.** A PES packet without a length reaches the timeline when its end is known. That wait varies by up to a frame interval, and a shorter one passed for a jump of the timestamps.
And a muxer holds the first audio until the next video frame, which passed for a late start.

**Fix.** The timeline gets the arrival time of a frame's last byte. A burst after a late start restores the host's timestamps, as it does after a pause.
A first frame whose timestamp the other track has reached is never moved back. That case showed only when ffmpeg's threads wrote the test's packets in order, so the tests now build each order.
The audio's start also counted as progress during a pause of the video, which moved slides by 0.3 to 0.6 s (`TestStartOfEarlyAudioIsNoPauseOfSlowVideo`).

**Cost.** None measured. A replay that sends audio early during slides, and punctually once the video is fast, still looks like a [clock that has stopped](ingest-sync.md).

**Tests.** `TestSlowVideoInMPEGTSKeepsItsTimestamps`, `TestAudioThatAMuxerHasDelayedKeepsItsTimestamps`.

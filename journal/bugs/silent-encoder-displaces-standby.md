# A silent encoder displaced its standby every 3 s

**Found by** a model that tested hosts.

**Symptom.** An RTMP encoder lost its network. Viewers were frozen for 23 of 30 s, through 10 takeovers.

**Cause.** Each takeover made ingest reconnect and replay its cached GOP, whose first frame displaced the standby.

**Fix.** A new connection discards frames if none has been added for 1 s, and starts at the next keyframe. That left one more takeover over SRT, whose timeout
flushes the frames that the demuxer and ffmpeg hold. Those are now discarded too.

**Cost.** After such a silence, the encoder's picture returns up to 1 s after its sound.

**Tests.** `TestQueueOfASilentEncoderReplaysNothing` and `TestEndOfASilentEncoderEmitsNoHeldFrames`.

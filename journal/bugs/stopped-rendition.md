# A relay's first viewer got a simulcast layer that had stopped

**Found by** a model that tested network faults. After a host had stopped its top layer, the first viewer on each relay got 44 video frames that were 31 to 51 s
old, and some audio of the same age.

**Cause.** A new subscription's 3 s of history counted from each track's own newest frame, and its audio started at the oldest keyframe of any rendition.
The parent sends the oldest frames first, so the stopped layer was briefly the child's only rendition. A standby's takeover copied its frames by the same rule.

**Fix.** `Stream.HasRenditionStopped` is the one rule for viewers, children and takeovers. Audio does not reach back to the keyframe of a stopped rendition, or of
video that is more than 3 s behind it. The only rendition is still sent as a still picture. A joiner of such a picture got the audio
since its keyframe too, and now starts at live audio.

**Cost.** A takeover drops a layer that trails by over 1 s until its next keyframe.

**Tests.** `internal/media/stopped_rendition_test.go` and `TestJoinerOfAStillPictureGetsLiveAudio`. All four fail without the fix.

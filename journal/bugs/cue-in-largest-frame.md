# A frame near 2 MiB dropped its cues

**Suspected by** a model that read the code: such a cue would block its track.

**Symptom.** The track is not blocked, because the origin leaves a frame unchanged if the cues would take it beyond the limit. But no later delta frame carried
them, so a cue waited for the next keyframe with room.

**Fix.** The track's next frame carries them.

**Cost.** None. **Test.** `TestCueWithoutRoomInItsFrameMovesToTheNext`.

# A backend with a short timeout could not end a show that had frequent cues

**Found by** a model that tested the fixes of cues and revocations.

**Symptom.** With a cue every 0.5 s, five ends with a timeout of 1.5 s left the show running.

**Cause.** The [wait for the latest cue](cue-before-end.md) came before a write that used the canceled request's context. Each repetition waited again.

**Fix.** The end continues without its caller. An end within 5 s of another does not wait, so a repetition gets its 204.

**Why the wait stays.** A confirmed cue must fire at the host's next frame, after the viewer's playout delay. An end disconnects the host and the viewers, and released players then drop
their buffers. So an end that follows a cue at once either loses it or waits. An end promises no time, and a lost cue is lost data.

**Cost.** This fix [lost the last cue of a short next show](next-show-loses-last-cue.md).

**Test.** `TestShowEndsAlthoughTheCallerDisconnectsDuringTheWaitForACue`.

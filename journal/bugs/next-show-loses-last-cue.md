# A show that ended within 5 s of its name's previous end lost its last cue

**Found by** a model that reviewed the costs of earlier fixes.

**Symptom.** In 1 of 3 runs, a viewer of the second show did not fire a confirmed cue that the end followed at once.

**Cause.** Every end within 5 s of another [counted as its repetition](end-canceled-during-cue-wait.md), and did not wait for the cue.

**Fix.** It counts as one only if the show's state is `ended` or `not_started`.

**Cost.** The repetition of an end asks for that state if the show has cues. While the state is `unknown`, it waits like a first end.

**Test.** `TestCueFiresAlthoughTheNamesPreviousShowHasJustEnded`. It failed 3 of 3 times without the fix.

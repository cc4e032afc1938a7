# `stall_end` never came after a pause during a stall

**Found by** a model that tested the viewer SDK. After `stall`, `Pause` and `Resume`, 97 frames played without `stall_end`. `Prepare` and
`Play` did the same.

**Cause.** The stall was state of the engine, which a pause discards.

**Fix.** The `Viewer` remembers that it has reported a stall. It reports the end when any playing engine receives frames, and no second
stall before that.

**Cost.** None.

**Test.** `TestStallEndsAfterAnInterruption`.

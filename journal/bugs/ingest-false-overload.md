# One seller's stream made an idle ingest server refuse all others

**Found by** a model that tested the clients.

**Symptom.** A stream that began between keyframes, or a stall of 10 s, gave "lacks the CPU" for a minute, and lowered that show's quality.

**Cause.** Every frame without output counted as waiting for the CPU: also those that ffmpeg discards before a keyframe, and a whole late burst at once.

**Fix.** Frames count from the first IDR frame, recovery point or output. A backlog that came faster than real time is still skipped, but is no overload.
Starting ffmpeg only at an IDR frame was rejected, because some streams have none.

**Cost.** A real overload that coincides with a burst is noticed 5 s later.

**Test.** `TestOnlyDecodableVideoInRealTimeCanOverload`.

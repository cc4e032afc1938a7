# A change of host during a partition defeats the repeated events (open)

**Found by** a model that tested the show's state on real processes.

**Symptom.** A standby takes over on the far side and then stops: `show.ended` has the highest sequence, although the host plays. Or the host restarts on its side, which then dies: no end exceeds its `show.live`, not even an operator's. Both last until the sides meet again.

**Cause.** [The repetitions](bug-partition-ends-shows.md) raise a sequence within the generation that a side knows, and every later generation exceeds them.

**Not built.** A repetition needs a sequence from the present time, on both sides. But an event's sequence also names its generation: gateways of both releases continue from it, and relays restore their records from it. Such an event would thus claim a generation that no origin has, and change which host plays after the partition. The plan is a separate generation field in the event, in a release after all nodes read it.

**Tests.** `TestStandbyThatStopsBeyondAPartitionEndsNoShow` and `TestHostThatStartsAndDiesBeyondAPartitionGetsItsEnd`, as expected failures.

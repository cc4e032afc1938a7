# One webhook ID had two bodies

**Found by** a model that tested the backend API.

**Symptom.** During a partition, two gateways sent one `webhook-id` with timestamps 24 s apart.

**Cause.** Each gateway dated an event by its own clock, and they agreed only through the stores. An inferred absence also had the sequence of the host's actual departure, whose time the other side cannot know.

**Fix.** The timestamp comes from the origin's record, the revocation or the preceding event. An inferred absence skips one cycle of sequences, so it is an event of its own.
A change of host dates `show.host_reconnecting` by the next host's start, and each side of a partition can have its own next host. So that event takes its sequence from the next generation, minus one.

**Cost.** Sequences have more gaps. While gateways of a440b97 still run, an origin's death or a change of host can give `show.host_reconnecting` under two sequences. If the origin's clock is over 5 s wrong, gateways use their own as before.

**Tests.** `TestEachSequenceHasOneTimestamp` and `TestChangesOfHostOnBothSidesOfAPartitionHaveOneTimestamp`.

## `/end` on both sides of a new partition

**Symptom.** A model that checked a record of requests repeated `/end` on both sides of a partition before either had noticed it. Both sent the generation's last sequence, each with the time of its own request.

**Failed attempt.** Every operator's end took [the sequence of its own time](end-below-dead-standby.md). No ID then had two bodies, in the test or in four shows on real processes.
But a repeated `/end` without any fault gave a second `show.ended`, and `TestRepeatedOperatorsEndGivesOneEventWithoutAFault` failed. That case is more common, so the change was undone.
`reportPastEnd` looked for a logged end only under the generation and under the latest end's time.

**Fix.** The end's sequence base is the generation plus an offset from 1 to 120, which follows from the end's second. That stays below the next generation, which the end's own time does not if the origin's clock is slow.
`reportPastEnd` accepts any logged operator's end between the two generations.

**Cost.** While gateways of a440b97 still run, one `/end` can give `show.ended` under two sequences. Each copy of the show log has an index of its ends.

**Tests.** `TestEndsOnBothSidesOfANewPartitionHaveOneTimestamp`, which fails without the fix, and `TestOriginsExitDoesNotRepeatAnOperatorsEnd`.

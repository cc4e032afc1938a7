# A change of host during a partition defeated the repeated events (partly open)

**Found by** a model that tested the show's state on real processes.

**Symptom.** A standby took over on the far side and then stopped: `show.ended` had the highest sequence, although the host played. Or the host restarted on its side, which then died: no end exceeded its `show.live`, not even an operator's.

**Cause.** [The repetitions](partition-ends-shows.md) raised a sequence within the generation that a side knew, and every later generation exceeded them.

**Fix.** An event can name its generation in a field, and take its sequence from a later time. An operator's end [takes its own time](end-below-dead-standby.md) if a partition was possible.

**Undone attempt.** A standby's relay told all gateways where both hosts were. While one was silent, the other side repeated `show.live` every 15 s, and an operator's end took a time 4 minutes ahead.
That fixed the standby's case, but models that tested it found four new bugs. The postdated end hid the next show. A gateway's drain, which had to realign the generations for a440b97, replayed a GOP of healthy shows.
A show stayed live if the host's side died after the standby had stopped. And by reading, a rollback that killed all gateways ended such a show.

**Open.** A standby or a second host that starts and stops on the far side still ends the first one's show. And a host that starts on a side that then dies still needs the operator's end. If the whole show started there, no other node even knows its name.

**Failed attempt.** We gave every repetition the present time, and each repeated end a third of the partition's age. Both open tests then passed, and `TestFirstHostThatStopsBeyondAPartitionEndsNoShow` failed: the first host's departure hid its playing successor, which is the more common order. To avoid that, both sides would have to repeat every show's event four times a minute for as long as any gateway is down.

A model that tested the first version of the undone attempt found two bugs in it: the far side's `show.live` exceeded an operator's end, and each such fault ended with a new generation for a healthy host. `TestOperatorsEndOutlastsTheRepetitionsOfTheOtherSide` and `TestOutageOfTheStandbysMachineDoesNotInterruptTheHost` fail on that version. It also saw a side return with empty disks, so that nobody knew its last `show.live`. `TestShowEndsAfterTheSideWithItsLatestEventsLostItsDisks` covers that.

**Third attempt.** While any gateway or region was silent, both sides repeated every live show's event and each inferred end in slots of 15 s, never ahead of the present. The three open cases then passed in simulation.
But both sides sent one sequence with two timestamps, and `TestFirstHostThatStopsBeyondAPartitionEndsNoShow` still failed. If an operator's end was repeated too, it hid the next show (`TestOperatorsEndHidesNoLaterShowBeyondAPartition`).
If it was not, the ended host's repetitions exceeded it (`TestOperatorsEndOutlastsTheRepetitionsOfTheOtherSide`).

**Tests.** `TestOperatorsEndExceedsTheEventsOfASideThatHasDied` and the others of their file.
`TestStandbyThatStopsBeyondAPartitionEndsNoShow`, `TestSecondHostThatStopsBeyondAPartitionEndsNoShow` and `TestHostThatStartsAndDiesBeyondAPartitionGetsItsEnd` are expected failures.

## `/audience` on the other side (open)

A model that checked a record of requests got `ended` or `host_reconnecting` for a show whose new host played beyond a partition, in 19 queries of five runs.
By reading, a node that has a record answers `unknown` only if that record's region is silent, or if the node itself is cut off. There is no test.

**Not tried.** `unknown` for every show that is not live while any region or machine is silent. That would hide the state of all ended shows during such an outage.

## Why no fix is possible

This concerns webhooks. Neither side receives anything from the other, and the backend's answers carry only a status. So each side's events depend only on its own history.

**A host that stops.** Let a host play on each side, and let side A have the highest sequence. A's host now stops. In one history side B has just died, so A must report the absence above its own `show.live`.
In the other, B's host still plays. A cannot tell them apart, so its report is the highest there too, and the state is wrong until B next sends an event. B cannot know when that is needed.
Any numbering only chooses which side is A. Ours chooses the later host, because the earlier one usually stops first.

**A side that dies.** If a show starts and its side dies within one partition, the survivors have the same history as if it had never started. In that history they must send nothing.

**What this does not cover.** Repetitions by both sides could bound how long the state is wrong, and could end a dead side's show whose name the survivors know. The three attempts tried that.
Each needs a `show.live` whose sequence is above its generation, which a gateway of a440b97 takes for a generation without a host, and ends.

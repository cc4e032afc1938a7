# A change of host during a partition defeated the repeated events (partly open)

**Found by** a model that tested the show's state on real processes.

**Symptom.** A standby took over on the far side and then stopped: `show.ended` had the highest sequence, although the host played. Or the host restarted on its side, which then died: no end exceeded its `show.live`, not even an operator's.

**Cause.** [The repetitions](bug-partition-ends-shows.md) raised a sequence within the generation that a side knew, and every later generation exceeded them.

**Fix.** An event can name its generation in a field, and take its sequence from a later time. An operator's end takes its own time if the origin is silent.

**Undone attempt.** A standby's relay told all gateways where both hosts were. While one was silent, the other side repeated `show.live` every 15 s, and an operator's end took a time 4 minutes ahead.
That fixed the standby's case, but models that tested it found four new bugs. The postdated end hid the next show. A gateway's drain, which had to realign the generations for a440b97, replayed a GOP of healthy shows.
A show stayed live if the host's side died after the standby had stopped. And by reading, a rollback that killed all gateways ended such a show.

**Open.** A standby or a second host that starts and stops on the far side still ends the first one's show. And a host that starts on a side that then dies still needs the operator's end. If the whole show started there, no other node even knows its name.

**Failed attempt.** We gave every repetition the present time, and each repeated end a third of the partition's age. Both open tests then passed, and `TestFirstHostThatStopsBeyondAPartitionEndsNoShow` failed: the first host's departure hid its playing successor, which is the more common order. To avoid that, both sides would have to repeat every show's event four times a minute for as long as any gateway is down.

A model that tested the first version of the undone attempt found two bugs in it: the far side's `show.live` exceeded an operator's end, and each such fault ended with a new generation for a healthy host. `TestOperatorsEndOutlastsTheRepetitionsOfTheOtherSide` and `TestOutageOfTheStandbysMachineDoesNotInterruptTheHost` fail on that version. It also saw a side return with empty disks, so that nobody knew its last `show.live`. `TestShowEndsAfterTheSideWithItsLatestEventsLostItsDisks` covers that.

**Tests.** `TestOperatorsEndExceedsTheEventsOfASideThatHasDied` and the others of their file.
`TestStandbyThatStopsBeyondAPartitionEndsNoShow`, `TestSecondHostThatStopsBeyondAPartitionEndsNoShow` and `TestHostThatStartsAndDiesBeyondAPartitionGetsItsEnd` are expected failures.

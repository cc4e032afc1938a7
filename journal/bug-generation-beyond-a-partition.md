# A change of host during a partition defeated the repeated events (partly open)

**Found by** a model that tested the show's state on real processes.

**Symptom.** A standby took over on the far side and then stopped: `show.ended` had the highest sequence, although the host played. Or the host restarted on its side, which then died: no end exceeded its `show.live`, not even an operator's.

**Cause.** [The repetitions](bug-partition-ends-shows.md) raised a sequence within the generation that a side knew, and every later generation exceeded them.

**Fix.** An event can name its generation in a field, and take its sequence from a later time. A standby's relay tells all gateways where the host and the standby are. While one of those relays is silent, the other side repeats `show.live` every 15 s with the time of its media. An end comes 60 s after a side's last media, so a side that plays has exceeded it. An operator's end takes its own time if a side is silent. Beside a silent host or standby it takes a time 4 minutes ahead, and is repeated with three times that lead before it is reached.

**Cost.** Four events a minute for such a show, also if the silent side is dead, until its host reconnects elsewhere or for a day. `show.host_reconnecting` can be highest for 15 s, and the origins' clocks must agree within 30 s.
Gateways of a440b97 take such a sequence for a generation. So a gateway that drains makes the origin start a new one, which repeats a GOP. A rollback that kills all gateways within 17 s ends such a show at the backend.
After an operator's end, a new show on the far side is not highest until the sides meet, which `TestOperatorsEndHidesNoLaterShowBeyondAPartition` shows as an expected failure.
If the standby stops and the host's side then dies, the show stays live until that side returns or an operator ends it. Before, it had ended too early.

**Open.** Without a standby, a second host that starts and stops on the far side still ends the first one's show. And a host that starts on a side that then dies still needs the operator's end. If the whole show started there, no other node even knows its name.

**Failed attempt.** We gave every repetition the present time, and each repeated end a third of the partition's age. Both open tests then passed, and `TestFirstHostThatStopsBeyondAPartitionEndsNoShow` failed: the first host's departure hid its playing successor, which is the more common order. To avoid that, both sides would have to repeat every show's event four times a minute for as long as any gateway is down.

A model that tested our first version found two bugs in it: the far side's `show.live` exceeded an operator's end, and each such fault ended with a new generation for a healthy host. `TestOperatorsEndOutlastsTheRepetitionsOfTheOtherSide` and `TestOutageOfTheStandbysMachineDoesNotInterruptTheHost` fail on that version. It also saw a side return with empty disks, so that nobody knew its last `show.live`. An absence is now repeated 20 s after the sides meet (`TestShowEndsAfterTheSideWithItsLatestEventsLostItsDisks`).

**Tests.** `TestStandbyThatStopsBeyondAPartitionEndsNoShow`, `TestOperatorsEndExceedsTheEventsOfASideThatHasDied` and the others of their file.
`TestSecondHostThatStopsBeyondAPartitionEndsNoShow` and `TestHostThatStartsAndDiesBeyondAPartitionGetsItsEnd` are expected failures.

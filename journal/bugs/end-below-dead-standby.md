# An operator's end stayed below the `show.live` of a dead side

**Found by** a model that checked a record of requests under faults.

**Symptom.** A standby took over beyond a partition, and its side then died. `/end` at the host's side got 204, but the standby's `show.live` kept the highest sequence.

**Cause.** The end took its sequence from its own time only if the origin was silent. The host's side heard its origin, and knew nothing of the takeover.

**Fix.** The end takes its own time if any gateway of the region, or another region, has been silent during the generation, or the gateway has started since. While one is silent, `/end` also gives a new event for a show that has already ended.
It never takes a later time, which [hid the next show](generation-beyond-a-partition.md).

An origin with a slow clock can start the next show below that end. Its gateways then make it raise its generation, because a gateway of a440b97 would take their sequence for a generation without a host.

**Cost.** During such a silence each `/end` gives its own `show.ended`, and one from the preceding 20 s is repeated. A gateway of a440b97 adds one with a lower sequence. The slow origin's show gets one change of generation at its start.

**After a restart.** A gateway forgot a lost gateway of its own region at its restart, so `/end` sent nothing for a show that had already ended on the surviving side. A gateway in the [saved departures](cut-off-audience.md) now counts as silent, for operators' ends only. `TestOperatorsEndOfAnEndedShowExceedsAForgottenMachine` fails without that. The cost above therefore outlasts a restart.

**Open.** `/end` still sends nothing for such a show if an hour has passed, or if all gateways have restarted without a saved departure. `TestOperatorsEndOfAnEndedShowExceedsAMachineWithoutASavedDeparture` is an expected failure.

**Tests.** `TestOperatorsEndAtTheHostsSideExceedsADeadStandby` and the others of its file. The slow clock was tested only in simulation.

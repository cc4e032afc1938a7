# A show stayed live after its side of a partition had died

**Found by** the model that fixed [ends during a partition](partition-ends-shows.md), by reading, and then shown on real processes.

**Symptom.** The origin's machine is cut off, repeats `show.live`, and dies. If the other gateways restarted, or the partition had lasted an hour, no later `show.ended` came.

**Cause.** Only gossip's list of lost nodes told a gateway that an end needs repetitions. That list is in memory, and keeps a node for an hour.

**Fix.** Such an end is marked `provisional` in the show log. A gateway that starts tracks the marked shows, and repeats their ends while their origin is silent.

**Rejected.** Repeating every end whose origin is missing needs no mark. But each rolling restart after a scale-in would then repeat the ends of a whole day.

**Cost.** One optional field in an event. a440b97 drops it, so the digest omits it, and the mark can be lost during an upgrade.
A restarted gateway repeats a minute later, and skips a repetition that is due within 90 s of its start unless it is the first.

**Tests.** `TestEndIsRepeatedAfterTheRestartOfAllGateways` and `TestEndIsRepeatedAfterGossipHasForgottenTheLostGateway`. Both fail without the fix.

# Two simulations could fail without a repeatable cause

**Found by** a model that reviewed the simulations' journals.

**The session simulation** waited for one viewer after another. A viewer that had recovered early could first be sampled near the limit, while it renewed its
session and so had no ticket. Sampling all viewers at once avoided that, but let a viewer pass that recovered and then relapsed, so it was undone.
`TestRecoveryCheckPassesAViewerThatRenewsItsSession` shows the false failure, and is expected to fail.

**The fleet simulation is still not deterministic.** Gossip and the cascade run real goroutines, so the order of maps, timers and `select` decides the run.
[Only a patched Go runtime](fleet-simulation.md#margins) fixed that order. Without one, memberlist and the cascade would have to become sans-I/O code.
`TestSeedDeterminesFleetRun` shows it, and is expected to fail. So the causes of the single failures of seeds 209 and 895 remain unproven.
Without a patch we tried a seeded `crypto/rand`, one processor, no garbage collection and no asynchronous preemption. Two runs of a seed still differed in 6 of 6 trials.

**`TestSlowLinkRecoversAtARelayThatPollsLate`** had its limits raised before its first commit, so the first ones are lost. Four seed sets give 4 to 8% and
14 to 26%. The limits were 16% and 40%, and are now 10% and 30%.

# Two simulations could fail without a repeatable cause

**Found by** a model that reviewed the simulations' journals.

**The session simulation** waited for one viewer after another. A viewer that had recovered early could first be sampled near the limit, while it renewed its
session and so had no ticket. Sampling all viewers at once avoided that, but let a viewer pass that recovered and then relapsed, so it was undone.
The check now keeps its order and limit. It excuses a missing ticket only if the viewer has played in time, and had one until a relay closed the session at the end of its lifetime.
That viewer must then play and have a ticket again within the limit after the close. `TestRecoveryCheckPassesAViewerThatRenewsItsSession` and `TestRecoveryCheckFailsAViewerThatRelapses` cover both sides.

**The fleet simulation** runs gossip and the cascade in real goroutines, so the order of maps, timers and `select` decides the run. The causes of the single failures of seeds 209 and 895 remain unproven.
A seeded `crypto/rand`, one processor, no garbage collection and no asynchronous preemption were not enough: two runs of a seed differed in 6 of 6 trials.

Go's WebAssembly port has one thread and no preemption, and takes its random bytes and clocks from its host. `scripts/run-fleet-seed.sh SEED` runs the simulation there, under Node.js, and derives
both from the seed. It needs no [patched runtime](../fleet-simulation.md#margins). Two runs of seed 209 printed the same 7,476 lines, at load averages of 9 to 27, and passed.
`TestSeedDeterminesFleetRunInWebAssembly` compares two runs of a small fleet. Any change of the code, such as a further log line, can change a seed's run.

**Still open.** A seed takes 150 s of CPU time there, against about 10 s, so `go test` and the sweeps still run native code. A failure of theirs may not repeat in either form.
`TestSeedDeterminesFleetRun` is the expected failure.

**`TestSlowLinkRecoversAtARelayThatPollsLate`** had its limits raised before its first commit, so the first ones are lost. Four seed sets give 4 to 8% and
14 to 26%. The limits were 16% and 40%, and are now 10% and 30%.

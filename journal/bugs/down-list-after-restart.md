# The status page forgot a crashed node when its own node restarted

**Found by** a model that tested the operator's tools.

**Symptom.** After a gateway's restart, its page had no alert for a relay that was still dead.

**Cause.** A node listed only the departures that its own process had seen.

**Fix.** It asks the other members for those from before its start. Most of those that were running must agree:
the union of their lists showed a drained relay as down if one member had missed the drain (`TestOverviewOmitsADrainThatOneMemberHasMissed`).

**Cost.** One more call to each member per refresh. Once every node has restarted, none knows of the crash.

**Test.** `TestOverviewListsACrashFromBeforeTheNodesStart`.

# Adding a region ended live shows

**Found by** a model that tested the operator's tools.

**Symptom.** The new region sent `show.ended` after 87 s, and its `/audience` said `not_started`.

**Cause.** An origin announces only to the regions that it knew at its start. The new region took its empty directory for an absence.

**Fix.** The highest replica of a watched show asks the other regions for the record when an announcement is overdue. A request for the state asks them whenever the show is not live, and `/audience` says `unknown` if the region that matters is silent.

**Cost.** A new node RPC. A watched show without a host costs one lookup in each other region every 5 s, in batches. `/audience` is `unknown` for the shows of a dead region, and meanwhile also for those that have not started.

**Tests.** `TestAddedRegionLearnsOfALiveShow`.

# A node backdated what it confirmed after a pause

- **Found by** two models, which tested the core and the gateway.
- **Symptom.** After a pause of 4 s, a revocation got 204 and missed the tokens of those 4 s. A cue of 3 s never fired.
- **Cause.** A store's time counted as current when its response was decoded. All three stores seemed 4 s behind, and overruled the node's right clock.
- **Fix.** A sample is an interval: the store read its clock between the request, plus the time for which it held the poll, and the response. A delay only widens it.
  The node takes the point of each interval that is closest to its own clock, and keeps the intersection of successive samples. That also removed the tolerance of 2 s, within which a wrong clock still misdated entries. One store alone no longer overrules a node.
- **Cost.** Poll responses have `hold_ns`. Beside stores without it, the clock of a node that is ahead is corrected less exactly.
- **Tests.** `TestDelayedResponsesDoNotBackdateEntries` and `TestSimulation` in `internal/cluster/replicated`.

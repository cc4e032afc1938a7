# A drain closed browser sessions that no other relay could take

- **Found by** a model that tested the clients.
- **Symptom.** With one free slot in the region, a drained relay asked three players to move. It closed the two that got 503, and then ran without viewers.
- **Cause.** The deadline of a move was set once, and nothing cleared it when the targets filled.
- **Fix.** At the deadline, the relay closes a session only if a target still has room. Otherwise it removes the mark, and can ask again later.
  A stock WHEP player ignores the mark and takes no slot before the deadline, so each session that the relay has closed in the last 4 s counts against the free slots.
- **Cost.** A slot that a closed player does not take goes to the next one 5 s later. As for any join, another viewer can take the slot first, also one of another draining relay.
- **Tests.** `TestDrainKeepsAWHEPViewerThatNoOtherRelayCanTake`, `TestDrainClosesNoMoreStockPlayersThanTheTargetCanTake` and `TestDrainClosesOneStockPlayerForOneFreeSlot`.

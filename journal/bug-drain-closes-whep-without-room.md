# A drain closed browser sessions that no other relay could take

- **Found by** a model that tested the clients.
- **Symptom.** With one free slot in the region, a drained relay asked three players to move. It closed the two that got 503, and then ran without viewers.
- **Cause.** The deadline of a move was set once, and nothing cleared it when the targets filled.
- **Fix.** At the deadline, the relay closes a session only if a target still has room. Otherwise it removes the mark, and can ask again later.
- **Cost.** None. A stock WHEP player ignores the mark and takes no slot before the deadline, so several of those can still be closed for one free slot.
- **Test.** `TestDrainKeepsAWHEPViewerThatNoOtherRelayCanTake`. Without the fix, the viewer's frames stop.
  `TestDrainClosesNoMoreStockPlayersThanTheTargetCanTake` shows the stock players as an expected failure.

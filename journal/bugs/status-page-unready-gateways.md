# The status page said that other gateways serve while none did

**Found by** a model that tested the operator's tools.

**Symptom.** With one gateway drained and the other dead, the only alert was a grey one.

**Cause.** The page counted gateways that were not ready.

**Fix.** It counts only ready ones, and says "No gateway is ready" also if none is down.

**Cost.** None.

**Test.** `TestStatusPageCountsOnlyReadyGateways`.

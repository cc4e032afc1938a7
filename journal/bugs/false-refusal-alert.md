# A drain fired the alert for refused joins

**Found by** a model that tested the operator's tools.

**Symptom.** `LiverelayJoinsRefused` fired while one relay was drained and every viewer played.

**Cause.** Each recovery probes other relays, and a drained relay's answer counted as a retry-after.

**Fix.** Answers to probes are not counted. A new label would have left the rules that operators have copied wrong.

**Cost.** No metric counts probes.

**Tests.** `TestProbesOfADrainedRelayAreNoRefusals`.

# No alert fired while every WHEP offer got 503

**Found by** a model that tested the operator's tools.

**Symptom.** With the only relay drained, 250 of 250 offers got 503, and `LiverelayJoinsRefused` stayed inactive.

**Cause.** The rule read only the relays' answers to the SDK.

**Fix.** It also reads `liverelay_gateway_refused_joins_total`, the WHEP offers that no relay admitted.
The gateway's count of all 503s would include the reports of sessions whose relay has stopped.

**Cost.** One more series per gateway. A gateway of 0.3.0 lacks it.

**Tests.** `TestJoinsRefusedAlertCountsOnlyOffersThatNoRelayAdmits`.

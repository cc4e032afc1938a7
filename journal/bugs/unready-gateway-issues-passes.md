# A gateway issued passes before it had the revocations

**Found by** a model that tested nodes with large logs. 0.3.0 has the bug too.

**Symptom.** While its `/readyz` is 503, a starting gateway answers a revoked token's pass request with 200. The [protocol](../../docs/protocol.md#pass-document) promises 403.
Relays check revocations at each use of a pass, so it grants no more than the token does.

**Cause.** The gateway serves from its start, and `handlePassRequest` does not ask whether its revocations are synchronized.

**Fix.** It answers 503 until they are.

**Cost.** A gateway that is not ready for that reason issues no pass for a valid token either.

**Test.** `TestGatewayWithoutTheRevocationsIssuesNoPassForARevokedToken` runs on real processes, and fails without the fix.

# A gateway issues passes before it has the revocations (open)

**Found by** a model that tested nodes with large logs. 0.3.0 has the bug too.

**Symptom.** While its `/readyz` is 503, a starting gateway answers a revoked token's pass request with 200. The [protocol](../docs/protocol.md#pass-document) promises 403.
Relays check revocations at each use of a pass, so it grants no more than the token does.

**Cause.** The gateway serves from its start, and `handlePassRequest` does not ask whether its revocations are synchronized.

**Attempt.** With a 503 until they are, the test's case passes. That change is not applied, and its effect on joins during a cold start is not measured.

**Test.** `TestGatewayWithoutTheRevocationsIssuesNoPassForARevokedToken` is an expected failure, on real processes.

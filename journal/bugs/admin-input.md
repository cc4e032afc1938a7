# The admin API misread three inputs

**Found by** a model that tested the operator's tools.

**Symptom.** A token with line breaks, and a subject in Windows-1252, got 204 and revoked nothing. `GET /v1/sessions` with a malformed or empty `subject` listed all sessions.

**Cause.** Base64 skips line breaks, but the token's ID is a hash of its text. `encoding/json` replaces invalid bytes. `URL.Query` drops malformed pairs, and an empty filter matches all.

**Fix.** White space is removed from a token. A body that is not UTF-8, and a malformed, empty or repeated filter, get 400.

**Cost.** A script that sent an empty filter must leave it out.

**Tests.** `TestLineBreaksDoNotChangeWhichTokenIsRevoked` and `TestInputThatWouldBeMisreadIsRefused`.

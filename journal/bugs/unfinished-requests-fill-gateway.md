# Unfinished requests kept every viewer out of a gateway

**Found by** a model that tested the operator's tools.

**Symptom.** With `gateway.max_connections` requests whose bodies never arrived, and no token, each new connection was closed in its TLS handshake. `/readyz` stayed 200.

**Cause.** The limiter never closed a connection during a request, so the only candidate was the new one.

**Fix.** While requests hold more than half of the connections, the oldest request is closed.

**Cost.** At a full gateway, that may be a slow request with a valid token.

**Test.** `TestUnfinishedRequestsDoNotKeepNewConnectionsOut`.

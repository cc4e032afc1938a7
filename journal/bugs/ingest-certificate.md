# An ingest server with a bad certificate refused every RTMPS host, and stayed ready

**Found by** a model that tested the operator's tools.

**Symptom.** After half a renewal, a byte order mark or the expiry, every handshake failed while `/readyz` was 200.

**Cause.** Ingest read the files for each connection, kept nothing and checked no date.

**Fix.** It uses the gateway's loader, keeps the last usable pair, and has a readiness check, a metric and an alert.

**Cost.** An expired certificate also takes the server's RTMP and SRT listeners out of a load balancer.

**Test.** `TestIngestKeepsAWorkingCertificateAndReportsAnExpiredOne`.

# HTTP clients kept using the connection to a dead server

**Found by** two models, which tested hosts and apps.

**Symptom.** A server lost power behind a load balancer, or a phone changed its address. Shows of `ingest` and `publish` stayed down for 337 s, a webhook
came 418 s late, a withdrawn JWKS key stayed valid, and `mobile.FetchPass` failed for over 600 s.

**Cause.** Go's default transport has no HTTP/2 health check. A timeout resets only the stream, so each retry used the dead connection.

**Fix.** Clients with few requests keep no connection: signaling, JWKS and `mobile`. The others probe theirs after 2 s without input, and close it 3 s
later: webhooks, the example backend, and `client.FetchPass` and `FetchBootstrap` with a client that has no transport of its own. The node RPC did so already.

Pings everywhere were rejected: a host would wait 5 s for them, and they keep a phone's radio on. Closing the connection that `httptrace` reports
would cover a caller's own transport too, but the API forbids it, and HTTP/3's placeholder panics.

**Cost.** A TCP and a TLS handshake for each request of the first group. A ping every 2 s on an idle connection of the second, for at most 90 s.

**A regression.** A model that tested the clients found that a paused app kept sending those pings. The SDK now closes a connection that is idle for 1.5 s, so a later fetch costs new handshakes.
`TestDefaultClientKeepsNoIdleConnectionToProbe` fails without that.

**Tests.** `TestOfferUsesNoDeadConnection`, `TestJWKSFetchUsesNoDeadConnection`, `TestFetchUsesNoConnectionOfAnEarlierNetwork`,
`TestSenderLeavesADeadConnection` and `TestDefaultClientLeavesADeadConnection`.

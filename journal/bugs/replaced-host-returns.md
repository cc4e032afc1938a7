# A host that missed its replacement took the show back

**Found by** two models, which tested hosts and the browser clients.

**Symptom.** A host was cut off, or lost one `close_notify`, while a later host replaced it. It reconnected, and its successor got 410.

**Cause.** Every connection counted as a new host. The origin listed a replaced token only if its host had been sending, and the client asked for the reason once, during its outage.

**Fix.** Three layers, each for a case that the others miss:

- The answer has a value with the session's name and the host's ID, the time of its first offer. The next offer repeats it, and the gateway asks the previous relay for a final reason.
- If that relay is dead, the record decides. It carries a `HostOrder`: the latest regular host, and a rank that exceeds its predecessor's whatever the clocks. A reconnection with a lower rank never displaces a host that sends.
- For encoders that know neither, a token is also listed if its host was silent.

The admission's first time was considered as the ID. It is bound to one token, which a browser's token function changes.

**Cost.** A reconnection waits up to 150 ms for a dead origin, instead of 250 ms for its `DELETE`. The record grows by about 150 bytes. Earlier nodes drop the order, and the earlier rules then apply.

**Tests.** `TestLatestHostPlaysOnceFaultsEnd` is seeded: 1,500 seeds pass, and 2 of the first 20 failed before. Also `TestReconnectionIsNotALaterHost`,
`TestTokenThatWasReplacedWhileSilentWaits`, `TestHostLearnsOfItsReplacementWithoutTheNotice` and `TestBrowserPublisherLearnsOfItsReplacementWithoutTheNotice`.

## A browser host restarted a show that had been ended

**Found by** a model that tested the clients. A `Publisher` with a token function was offline for 35 s before `/end`, and put its camera live again on its return.

**Cause.** Its session had timed out, so the relay had no close reason, and its new token was later than the end.

**Fix.** The reconnect value carries a checkpoint: the session's token ID hash, and a time. The gateway refuses a reconnection, whatever its token, if that token is revoked,
or if the show's end or the subject's revocation was requested after that time. The time is the region's, and at least that of the entries that the gateway knows,
so neither a slow clock nor a restart within the second of the end stops the next show's host.

**Failed attempt.** The browser offered its previous token first, and called the function only after 401. That left other clients, and outages of over an hour.
A model that tested the browser clients also found that a token whose key has left the JWKS gets 503, so a host stayed offline for 33 s after a documented key replacement.
The host's ID could not serve as the time, because it comes from an origin's clock.

**Cost.** The value grows by 47 characters. Builds between 0.3.0 and this fix read the checkpoint as part of the session's key. A model that tested this fix restarted a show through such a gateway,
so relays now ignore that part (`TestRelayFindsTheCloseReasonOfAKeyWithACheckpoint`). If both the gateway and the relay are such builds, the close reason is missed. A session from an earlier gateway has no checkpoint.
An end that passes only through nodes of 0.3.0 has no request time, and does not count.
The clocks decide only if the gateway did not yet know an earlier end, or if a later end is dated before the checkpoint.

**Tests.** `TestPublisherThatMissedTheEndDoesNotRestartTheShow`, `TestPublisherThatMissedItsRevocationDoesNotReturn` and `TestCheckpointSeparatesEarlierAndLaterRevocations`.

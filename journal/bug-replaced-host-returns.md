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

**Fix.** It offers with its previous token and admission, which the end covers, and calls the function only after 401. Comparing the host's first offer with the end's time
would stop the next show's host if an origin's clock is slow.

**Cost.** One more request if the token has expired. After an hour offline, the admission has expired too, so a host whose token has expired starts the show again if the backend gives it a new one.
So does another WHIP client that reconnects with a new token.

**Test.** `TestPublisherThatMissedTheEndDoesNotRestartTheShow`. Its offer with a new token is an expected failure.

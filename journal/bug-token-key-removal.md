# Removing a token key stopped the wrong credentials

**Found by** a model that tested the operator's procedures, and in a review of the documented limits.

**Symptom.** The documented replacement of the token key ended a running show at its host's next reconnection, and so did `retire` for a host with a stream key. But after the removal
of a leaked key, its passes and stream keys kept working.

**Cause.** An admission authenticates its token, yet the gateway verified the token's signature or tag again. Passes and stream keys did not say which key had signed their token.

**Fix.** Version 2 of a pass has the signing key's fingerprint in its associated data, and version 2 of a stream key has it in its payload. Both keep their sizes, and work only while the
node accepts that key. Under a valid admission, an expired token needs no key at all, and a stream key needs no valid tag. A token that has not expired still needs its signing key:
the documented replacement removes a key only after its tokens have expired, so an earlier removal means a leak.

**What cannot be known.** A host that was admitted with a leaked key looks like any other once its token has expired. Ending the show stops it. Open sessions also continue.

**Cost.** Nodes of a440b97 refuse both new versions: a viewer then joins without its pass, and a stream key gets 401. Those of version 1 stay valid until they expire. A relay tries each
token key on a pass.

**Tests.** `TestPassesEndWithTheirTokensSigningKey`, `TestRemovedSigningKeyStopsOnlyHostsWhoseTokensHaveNotExpired` and `TestAdmittedStreamKeyOutlastsTheKeyOfItsTag`.

Stream keys and passes [got other formats](bug-stream-key-versions.md), which a440b97 accepts.

## Why no fix is possible
A session outlasts its token, and the documented replacement removes a key while sessions with its expired tokens play. Those must continue.
A forger signs a token that expires a second after the join, so the relay sees the same session and the same removal. Ending only the sessions with unexpired tokens would therefore stop the honest
viewers and hosts of every show, also after one incomplete JWKS response, and no forger who knows the rule. Only the operator knows of a leak, and says so by ending the shows.
`TestRemovalOfASigningKeyEndsItsOpenSessions` shows the open sessions as an expected failure, and `TestRemovalOfALeakedKeyStopsAHostWhoseTokenHasExpired` the host.

# Removing a token key stopped the wrong credentials

**Found by** a model that tested the operator's procedures, and in a review of the documented limits.

**Symptom.** The documented replacement of the token key ended a running show at its host's next reconnection, and so did `retire` for a host with a stream key. But after the removal
of a leaked key, its passes and stream keys kept working.

**Cause.** An admission authenticates its token, yet the gateway verified the token's signature or tag again. Passes and stream keys did not say which key had signed their token.

**Fix.** Version 2 of a pass has the signing key's fingerprint in its associated data, and version 2 of a stream key has it in its payload. Both keep their sizes, and work only while the
node accepts that key. Under a valid admission, an expired token needs no key at all, and a stream key needs no valid tag. A token that has not expired still needs its signing key:
the documented replacement removes a key only after its tokens have expired, so an earlier removal means a leak.

**What cannot be known.** A host that was admitted with a leaked key looks like any other once its token has expired. Ending the show stops it.

**Cost.** Nodes of a440b97 refuse both new versions: a viewer then joins without its pass, and a stream key gets 401. Those of version 1 stay valid until they expire. A relay tries each
token key on a pass.

**Tests.** `TestPassesEndWithTheirTokensSigningKey`, `TestRemovedSigningKeyStopsOnlyHostsWhoseTokensHaveNotExpired` and `TestAdmittedStreamKeyOutlastsTheKeyOfItsTag`.

Stream keys and passes [got other formats](stream-key-versions.md), which a440b97 accepts.

## Open sessions
A model that reviewed the journal noted that sessions with unexpired tokens outlasted a removal too. A relay now closes them with `session_expired`, so an app can join again with another key's token.
The key must have been absent from the key file for 3 s, and from the JWKS for 30 s plus its `max-age`. A failed load does not count. A key that only gateways ever had ends no session.

A model that tested this removed a key from the JWKS and restarted the origin. The gateway's cache admitted the host again, and the new relay, which had never had the key, kept it.
We let a relay treat the absence of a gateway's key from the same JWKS as a removal. A cache that hid a new key from a relay for 42 s then stopped 3 of 3 honest hosts for good, so that was undone.
`TestRelayThatStartedAfterAJWKSRemovalEndsTheKeysHost` is expected to fail.

A ticket carries its token's key and expiry in 16 masked bytes of its nonce. A pass has two bytes of the key and three of the token's remaining lifetime there. Older nodes accept both.

**Cost.** A premature removal now stops honest viewers and hosts. One more HMAC for each ticket. Two keys look alike in a pass once in 65,536 pairs.
A session continues if its ticket, pass or offer has come through an older node.

**Tests.** `TestRemovalOfASigningKeyEndsItsOpenSessions` and `TestRemovalOfASigningKeyEndsOnlySessionsWithUnexpiredTokens` failed without this.
`TestOnlyALastingRemovalFromTheKeyFileEndsASession` and `TestOnlyALastingRemovalFromTheJWKSEndsASession` cover transient errors.

**Exact expiry.** The lifetime first had one byte, rounded down, so a browser's pass session outlasted a removal in the last 9% of its token's life. Rounding up would end honest sessions, and a440b97 refuses a longer pass.
The lifetime now takes one more byte from the marker, and one from the nonce's random part. It is exact up to 48 days, and at most 4 parts per million short above.
In exchange, one in 65,536 passes of a gateway of a440b97 is invalid at a new relay, so that viewer joins without it. Two passes for the same token, address and second are equal once in 256 pairs, and then share one pass's limits.
`TestKeyRemovalEndsAPassSessionShortlyBeforeItsTokenExpires` and `TestPassGivesTheExactExpiryOfATokenForUpTo48Days` failed without this.

## Why no fix is possible
This concerns expired tokens. A session outlasts its token, and the documented replacement removes a key while sessions with its expired tokens play. Those must continue, and their hosts must be able to reconnect.
A forger signs a token that expires a second after the join, so the nodes see the same session and the same removal. Only the operator knows of a leak, and says so by ending the shows.
`TestRemovalOfALeakedKeyStopsAHostWhoseTokenHasExpired` shows that as an expected failure.

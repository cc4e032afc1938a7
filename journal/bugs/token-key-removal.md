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
The last section has the fix.

A ticket carries its token's key and expiry in 16 masked bytes of its nonce. A pass has two bytes of the key and three of the token's remaining lifetime there. Older nodes accept both.

**Cost.** A premature removal now stops honest viewers and hosts. One more HMAC for each ticket. Two keys look alike in a pass once in 65,536 pairs.
A session continues if its ticket, pass or offer has come through an older node.

**Tests.** `TestRemovalOfASigningKeyEndsItsOpenSessions` and `TestRemovalOfASigningKeyEndsOnlySessionsWithUnexpiredTokens` failed without this.
`TestOnlyALastingRemovalFromTheKeyFileEndsASession` and `TestOnlyALastingRemovalFromTheJWKSEndsASession` cover transient errors.

**Exact expiry.** The lifetime first had one byte, rounded down, so a browser's pass session outlasted a removal in the last 9% of its token's life. Rounding up would end honest sessions, and a440b97 refuses a longer pass.
The lifetime now takes one more byte from the marker, and one from the nonce's random part. It is exact up to 48 days, and at most 4 parts per million short above.
In exchange, one in 65,536 passes of a gateway of a440b97 is invalid at a new relay, so that viewer joins without it. Two passes for the same token, address and second are equal once in 256 pairs, and then share one pass's limits.
`TestKeyRemovalEndsAPassSessionShortlyBeforeItsTokenExpires` and `TestPassGivesTheExactExpiryOfATokenForUpTo48Days` failed without this.

## Expired tokens
We first held that no fix was possible. A session outlasts its token, and the documented replacement removed a key while sessions with its expired tokens played. A forger signs a token that
expires a second after the join, so the nodes see the same session and the same removal. That is true, but it took the procedure as fixed. The operator has to tell the two cases apart, and there are three ways:

| Option | Cost |
|---|---|
| A removal keeps such sessions, and a new "revoke key" call ends them | The obvious response to a leak stays unsafe, and a JWKS issuer cannot make that call. |
| Guess a leak if the key still has unexpired tokens | A forger who has used only short tokens is not noticed. |
| **A removal ends all sessions of the key, and a replacement keeps the old public key longer** | An upgrade step. An issuer that drops keys early ends a host whose token has expired. |

We chose the third, because its mistakes end a show and admit no forger. An old public key is harmless once its private key is destroyed. Operators need to know when to remove it, so relays export
`liverelay_token_key_last_use_timestamp_seconds`. The gateway now verifies an admitted JWT's signature at each reconnection and renewal, as of its first offer.

`TestRemovalOfALeakedKeyStopsAHostWhoseTokenHasExpired` now passes. The tests above that expected expired sessions to continue became `TestAdmittedHostLastsAsLongAsItsSigningKey`,
`TestSessionsOfEveryKindOutlastAKeyReplacementAndNotTheRemoval` and `TestKeyRemovalEndsAPassSession`.

## A relay that never had the key
Such a relay cannot tell a removed key from a new one that a cache hides. The gateway that admitted the session can: it had the key. So the relay asks the region's gateways once a second, for as long as a session has
such a key, and each question makes the gateway fetch its JWKS again. The usual wait starts only when all gateways answer that they lack the key, and is cancelled if one has it again.
In the case that stopped honest hosts, the gateway keeps the new key, so nothing ends.

A notice from the gateway when it loses a key would need no polling, but is lost if the gateway crashes before its next fetch, or the relay is unreachable just then.

`TestRelayThatStartedAfterAJWKSRemovalEndsTheKeysHost` now passes with its 40 s unchanged. `TestSessionOfAnUnknownKeyLastsWhileAGatewayMayAcceptIt` covers the honest cases.

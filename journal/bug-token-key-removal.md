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
token key on a pass. A stream key and its JWT now count as two tokens when hosts replace each other.

**Tests.** `TestPassesEndWithTheirTokensSigningKey`, `TestRemovedSigningKeyStopsOnlyHostsWhoseTokensHaveNotExpired` and `TestAdmittedStreamKeyOutlastsTheKeyOfItsTag`.

Stream keys [got another format](bug-stream-key-versions.md), which a440b97 accepts. `TestRemovalOfASigningKeyEndsItsOpenSessions` shows the open sessions as an expected failure.

# New stream keys failed at older gateways, and a mistyped one revoked nothing

**Found by** a model that tested the fixes of cues and revocations.

**Symptom.** A gateway of a440b97 answered 401 to an `lrk2_` key, so a rollback ended a running show. The revocation of a key with one wrong character got 204, and the key still worked.

**Cause.** The binding to the signing key came with a new prefix. A revocation cannot check the tag, which needs the show and a node secret that may have been retired.

**Fix.** Version 2 keeps the prefix `lrk1_`, and fits in the 32 bytes that older nodes read as an opaque hash: a marker, the signing key, the show, and a checksum.
No release has issued `lrk2_` keys.

**Passes.** A relay of a440b97 refused a pass of version 2. It does not interpret the nonce's 8 random bytes, so passes have version 1 again, and 6 of those bytes hold a marker and the start of the
signing key's fingerprint. A MAC of the pass's other content masks them, so different passes share a nonce as rarely as before. Relays still read version 2.

**Cost.** One more HMAC for each pass. Two passes for the same token, address and second are equal once in 65,536 times. The first layout of stream keys [confused hosts at older gateways](stream-keys-share-a-digest.md).

**Tests.** `TestCredentialsBetweenReleases`, `TestMistypedStreamKeyRevokesNoOtherToken`, `TestBoundPassHasVersion1AndNeedsItsSigningKey` and `TestBoundPassesOfOneSecondHaveDistinctNonces`.

**Failed attempts** for the stream keys of a440b97, in the cases that the argument below leaves:

- We refused one whose `iat` precedes the first load of every current token key. That stopped an honest key after a replacement. But a forger's key with an `iat` 20 days ahead still got 201,
  and a key dated a minute before the gateway loaded the new token key got 401, although an older gateway may have issued it from that one. A JWKS can lag by 5 minutes.
- We took an unverifiable tag for a typing error while the key file's revision showed no completed rotation. A region that was added after a rotation has revision 1, and took a correct key for mistyped,
  which would refuse its revocation. No key file of a440b97 records a retirement.

## Why no fix is possible
This concerns the stream keys that a440b97 has issued, which expire within 30 days. `TestCredentialsBetweenReleases` and `TestMistypedUnboundStreamKeyRevokesNoOtherToken` show both cases as expected failures.

- Such a key holds only hashes and times, and no node has kept its JWT. With two token keys, of which one is removed, a stream key from the removed one must fail and one from the other must work. Nothing tells them apart.
- It has no checksum, and only its tag shows a typing error. A key with an unverifiable tag is either mistyped, and must get 400, or has a retired secret while its admitted host still publishes, and must be revoked.

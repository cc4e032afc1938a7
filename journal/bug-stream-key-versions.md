# New stream keys failed at older gateways, and a mistyped one revoked nothing

**Found by** a model that tested the fixes of cues and revocations.

**Symptom.** A gateway of a440b97 answered 401 to an `lrk2_` key, so a rollback ended a running show. The revocation of a key with one wrong character got 204, and the key still worked.

**Cause.** The binding to the signing key came with a new prefix. A revocation cannot check the tag, which needs the show and a node secret that may have been retired.

**Fix.** Version 2 keeps the prefix `lrk1_`, and fits in the 32 bytes that older nodes read as an opaque hash: a marker, the signing key, the show, and a checksum.
No release has issued `lrk2_` keys.

**Not fixed.** A key of a440b97 has no checksum and names no signing key. Refusing such keys would end running shows in the upgrade. They expire within 30 days.
A pass has no opaque field, so a relay of a440b97 still ignores a new gateway's passes, and the viewer joins with its token.

**Cost.** None. The first layout [confused hosts at older gateways](bug-stream-keys-share-a-digest.md).

**Tests.** `TestCredentialsBetweenReleases` and `TestMistypedStreamKeyRevokesNoOtherToken`. The first and `TestMistypedUnboundStreamKeyRevokesNoOtherToken` show the rest as expected failures.

# At an older gateway, all new stream keys counted as one token

**Found by** a model that tested upgrades and rollbacks.

**Symptom.** Three hosts with three new keys started in turn at a gateway of a440b97. The third got 201, and never went live. A `DELETE` also failed at a gateway of the release that had not opened the session.

**Cause.** That gateway takes a key's first 32 bytes for its hash, and an origin compares the first 8 of those. In [version 2](stream-key-versions.md) they were constant. New gateways hashed the key's text instead.

**Fix.** Version 2 starts with 8 bytes of its JWT's hash, and both releases use the first 32 bytes. So a key and its JWT also count as one token again.

**Cost.** The marker has 4 bytes instead of 6, the show's hash 9 instead of 12, and the checksum 3 instead of 6. One in 2^32 keys of a440b97 has the marker by chance, and is refused.

**Tests.** `TestStreamKeyCountsAsItsJWTAtTheOrigin`, `TestStreamKeyHasOneHashInBothReleases` and, as a guard, `TestStreamKeyKeepsItsHashWithoutTheKeyOfItsTag`. The first two failed without the fix.

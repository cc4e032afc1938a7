# A host with a stream key of a440b97 could not reconnect after a key rotation

**Found by** a model that tested the fixes of stream keys.

**Symptom.** After an upgrade, a rotation and a restart of the origin, the live host's reconnection got 401. A host with a new key reconnected.

**Cause.** Only the tag binds such a key to its show, and the tag's secret has been retired. An admission names the token but not the show, so trusting it would admit the key to any show.

**Fix.** Once the tag's secret is no longer the current one, as after `activate`, the gateway binds the host's admission to the show. Hosts renew their admissions every minute, so they have such a one before `retire`.

**Cost.** That admission has the new prefix `lra3_`, which a gateway of a440b97 ignores: in a rotation during an upgrade, it admits this host only until its key expires. After `retire`, the host's `DELETE`
still fails, because it carries no admission. Its session then ends by its timeout.

**Test.** `TestAdmittedStreamKeyOfVersion1OutlastsTheKeyOfItsTag` failed without the fix. It now runs the three phases. Before, it signed an admission without a show itself, which no gateway may accept for such a key.

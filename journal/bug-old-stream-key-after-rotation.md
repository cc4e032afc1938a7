# A host with a stream key of a440b97 cannot reconnect after a key rotation

**Found by** a model that tested the fixes of stream keys. Not fixed.

**Symptom.** After an upgrade, a rotation and a restart of the origin, the live host's reconnection gets 401. A host with a new key reconnects.

**Cause.** Only the tag binds such a key to its show, and the tag's secret has been retired. An admission names the token but not the show, so trusting it would admit the key to any show.

**Untried.** Gateways could bind the admissions of such keys to the show, which changes their format. The keys expire within 30 days.

**Test.** `TestAdmittedStreamKeyOfVersion1OutlastsTheKeyOfItsTag` shows it as an expected failure.

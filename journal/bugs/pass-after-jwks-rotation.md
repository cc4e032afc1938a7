# Relays refused valid passes after a JWKS rotation

**Found by** a model that tested the fixes of cues and revocations.

**Symptom.** A browser's pass for a token of a new key failed at the relays for up to 5 minutes. Without a gateway it got no picture.

**Cause.** A pass is [bound to its token's signing key](token-key-removal.md). Only an unknown JWT made a relay fetch keys, and a relay never sees a browser's.

**Fix.** A pass that no known key opens schedules a fetch, within the limit of one in 5 s. The browser's next ICE check succeeds.

**Cost.** The first joins at each relay wait for that fetch. Invalid passes can cause fetches, as unknown key IDs can.

**Test.** `TestRelayAcceptsAPassAfterAJWKSRotation`.

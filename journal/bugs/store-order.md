# `doctor` passed a relay that could use no store

**Found by** a model that tested the operator's tools.

**Symptom.** With `store.addresses` in another order, or equal indexes, every resume failed. `doctor` passed, and the relay counted three connected replicas.

**Cause.** Both stopped at the TLS handshake. Only an answer names the replica's index.

**Fix.** Both send an empty batch of calls, which released replicas answer too.

**Cost.** One message for each connection. A misconfigured relay redials about 20 times a second even when it is idle.

**Tests.** `TestDoctorFindsAWrongOrderOfStores`.

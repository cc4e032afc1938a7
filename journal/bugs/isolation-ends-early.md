# An isolated relay returned to service during the partition

**Found by** a model that tested the relay network.

**Symptom.** After a pause of another relay, or its own restart, it admitted viewers and told them that the show had ended.

**Cause.** One survey without a connected relay ended the isolation, and the relay then forgot the peers that gossip had removed. A restarted relay never knew them.

**Fix.** A proven partition holds for 12 s unless a majority answers, and the lost peers are kept for 10 minutes. Connected reference relays register at the stores, where a relay that starts learns of them.

**Cost.** Each reference calls the stores every 2 s. An isolated relay whose peers then all die returns up to 12 s later. The case of the restart needs upgraded stores.

**Tests.** `TestIsolatedRelayStaysIsolatedDuringThePartition`.

# `doctor` passed a node with another node's gossip address or name

**Found by** a model that tested the operator's tools.

**Symptom.** A relay with another host's `gossip.advertise` was isolated, and `doctor` exited with 0. It also passed a duplicate `node.name`.

**Cause.** The check only opened a TCP connection, which any node accepts.

**Fix.** A node keeps the latest description of another process with its name or gossip address. `doctor` asks that process whether it still runs, and reports an error if it does and neither one drains.
A model that tested this fix advertised the RPC port, which also accepts TCP. So `doctor` also fails for a relay that reports itself isolated, and for any node whose two addresses are equal.

**Cost.** Two more node RPCs. A conflict with a node of 0.3.0 is not found, nor one between stores, which do not gossip and use their names only as labels.

**Tests.** `TestDoctorFindsTheGossipAddressOrNameOfAnotherNode`, `TestDoctorFindsARelayThatAWrongGossipPortIsolates` and `TestDoctorFindsAGatewayThatAdvertisesItsRPCAddressForGossip`.

# A relay could not pull from a parent of the other address family

**Found by** a model that tested the operator's tools. With a private IPv4 `node.ip` and an IPv6 `relay.backbone_advertise`, no video crossed the backbone, while
`doctor` and `/readyz` passed.

**Cause.** The one socket for all parents was bound to `node.ip`.

**Fix.** A second socket, bound to all addresses, takes the parents of the other family. The first keeps its source address, on which firewalls may depend.

**Cost.** One more UDP port and idle goroutine, and 2 MB of receive buffers.

**Test.** `TestLinksReachParentsOfBothAddressFamilies`.

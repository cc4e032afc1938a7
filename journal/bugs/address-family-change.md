# A viewer did not restart at its relay after a change from IPv4 to IPv6

**Found by** a model that tested apps on the SDK. With one dual-stack relay and IPv4 entries, the viewer had no frame until IPv4 returned.

**Cause.** Restarts went only to the connection's first address, and the viewer did not know the relay's other one.

**Fix.** A Grant names the addresses of a relay that has two. A restart goes to the other family after a send error. For a family that fails
silently, the recovery also probes the other address, and restarts there if only that answers.

**Rejected.** Alternating the restarts between the families would halve their rate after a tunnel, on the many networks with only one.

**Cost.** Up to 27 more bytes in a Grant, which earlier SDKs ignore.

**Test.** `TestRestartFollowsAChangeOfAddressFamily`.

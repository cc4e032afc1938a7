# On TCP, an unreported address change after a loss freezes the picture

- **Found by** a model that tested the viewers.
- **Symptom.** UDP is blocked, and the address changes without `NotifyNetworkChange` soon after a loss of 200 ms. The picture froze for 1.3 to 3.6 s for 16 of 16 viewers, and for 10 of 10 with 0.3.0.
- **Cause.** The probes after the loss open TCP connections to other relays. The next recovery's probes reuse them, although they are dead, until `udpio.ClientTCPTimeout` (3.5 s). A model of that rule reproduces the freeze; it was not traced on real sockets.
- **Open.** No fix was tried. The client could close its probes' connections when a recovery ends, or dial again at the start of each recovery.
- **Tests.** `TestKnownIssueUnreportedAddressChangeOnTCPAfterALoss` is expected to fail. `TestUnreportedAddressChangeOnTCPCausesNoFreeze` is the same case without the loss. Both use that model in virtual time, so a fix in `udpio` must update it.

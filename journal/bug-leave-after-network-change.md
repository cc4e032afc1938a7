# A viewer who left just after a network change stayed in the audience

- **Found by** a model that tested the clients.
- **Symptom.** After `Pause` or a cancellation within a round trip of `NotifyNetworkChange`, the viewer was counted for 30 s more.
- **Cause.** A connection keeps its link until the restart is answered, and the client discards datagrams for an earlier link.
- **Fix.** Every leave takes the present link. Relays already accept one from any address.
- **Cost.** None.
- **Test.** `TestLeaveReachesTheRelayJustAfterANetworkChange`.
- **Open.** A new link starts on UDP, so the leave is still lost where UDP is blocked. Over TCP, the client would have to finish a dial before it closes, which was not tried.
  `TestKnownIssueLeaveJustAfterAChangeToANetworkWithoutUDP` is expected to fail.

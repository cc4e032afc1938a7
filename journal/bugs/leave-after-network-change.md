# A viewer who left just after a network change stayed in the audience

- **Found by** a model that tested the clients.
- **Symptom.** After `Pause` or a cancellation within a round trip of `NotifyNetworkChange`, the viewer was counted for 30 s more.
- **Cause.** A connection keeps its link until the restart is answered, and the client discards datagrams for an earlier link.
- **Fix.** Every leave takes the present link. Relays already accept one from any address.
- **A second fix.** A new link starts on UDP, so the leave was still lost where UDP is blocked. It now also goes over TCP, and a closing socket gives its pending dials 500 ms. On real processes, none of 4 viewers stayed, against 8 of 8.
- **Cost.** `Run` can return up to a second later while a TCP connection is being dialed. A dial that takes longer than 500 ms still loses the leave of a cancellation.
- **Tests.** `TestLeaveReachesTheRelayJustAfterANetworkChange`, `TestLeaveJustAfterAChangeToANetworkWithoutUDP` and `TestCloseFinishesTheDialOfTheLastTCPDatagram`.

## The leave preceded the change

- **Symptom.** Where the old or the new network blocks UDP, a cancellation or `Pause` directly after `NotifyNetworkChange` still lost the leave: for 30 of 32 viewers on real processes.
- **Cause.** `Run` stopped its engine before it applied the change.
- **Fix.** If a change is pending, the leave is repeated on a new socket. None of 32 viewers stayed. The old socket still sends it too, because it may have an open connection or a NAT64 prefix that the new one lacks.
- **Cost.** Such a `Run` waits for a dial: it returned after 70 ms instead of at once, at an RTT of 30 ms.
- **Test.** `TestLeaveOverTCPDirectlyAfterANetworkChange`.

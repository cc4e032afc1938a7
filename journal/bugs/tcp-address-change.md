# On TCP, an unreported address change after a loss freezes the picture

- **Found by** a model that tested the viewers.
- **Symptom.** UDP is blocked, and the address changes without `NotifyNetworkChange` soon after a loss of 200 ms. The picture froze for 1.3 to 3.6 s for 16 of 16 viewers, and for 10 of 10 with 0.3.0.
- **Cause.** The probes after the loss open TCP connections to other relays. The next recovery's probes reuse them, although they are dead, until `udpio.ClientTCPTimeout` (3.5 s).
- **Failed attempt.** Closing those connections at the start of each recovery passed the simulation. On real processes, 8 of 10 viewers still froze, because their address changed during the first recovery.
- **Fix.** The viewer also closes them when no answer has followed a probe for 2 RTT and 250 ms. That timeout grows with the silence. With the change 2 s after the loss, 10 of 10 viewers had no freeze. With 50 ms, 16 of 20 had none, and the others froze for up to 1.7 s.
- **Cost.** A few more dials in an outage on TCP, and a round trip more for a recovery that closely follows another. The load generator's emulated connections are not closed.
- **Tests.** `TestUnreportedAddressChangeOnTCPAfterALossCausesNoFreeze`, `TestAddressChangeDuringARecoveryOnTCPNeedsNoConnectionTimeout` and `TestCloseOtherTCPConnectionsKeepsOnlyOnePath`.

## The fix closed dials that were only slow

A model that tested the SDK changed from an RTT of 20 ms to 700 ms. The timeout came from the previous network, so the resume took a median of 3.9 s instead of 2.4 s.
A replaced connection now receives for another 3.5 s, which gave medians of 2.7 and 3.2 s in two runs of five. At 1,000 ms they were 4.1 and 4.6 s, so a cost of about one round trip remained against 0.3.0's 3.2 s.
Closing only connections that have had input was also tried: 7 of 15 viewers then needed over 3.4 s again after a loss. `TestReplacedTCPConnectionDeliversALateAnswer` is the test.

That round trip was the successor's dial, for which the resume waited. A replaced connection that has input now takes over from a successor that is still dialing (`TestReplacedTCPConnectionWithInputTakesOverFromASlowDial`).
With that alone, 13 of 28 viewers at 1,000 ms had a second gap of 1.7 s or more, probably because connections were replaced again while the resume was pending.
So the timeout now also covers the delay of the latest answered probe (`TestResumeOnASlowerNetworkKeepsItsTCPConnection`), and 1 of 21 had such a gap. The table gives each run's median of 7 viewers, in seconds from the change to a new frame.

| New RTT | 0.3.0 | Before | After |
|---|---|---|---|
| 700 ms, with only the first change | 2.5, 2.4 | 2.7, 2.6 | 2.4, 2.3 |
| 1,000 ms | 3.3, 3.4 | 3.5, 4.4 | 3.2, 3.5 |
| 700 and 1,000 ms, on an overloaded machine | 5.3, 4.7 | 5.2, 6.1 | 4.3, 6.5 |
| 100 ms, 50 ms after a loss | 3.6 | 1.3 | 1.4 |

At 1,000 ms, 5 of 14 viewers still needed over 4 s. The replacement stays, because without it an ordinary link loses over 2 s, as the last row shows.
`TestKnownIssueChangeToASlowerNetworkReplacesWorkingTCPConnections` shows the needless replacements as an expected failure.

## Why no fix is possible

This covers the remaining freezes. Those viewers' frames had queued after the loss, so they [waited 2 s for their relay](tcp-slow-link.md); a shorter wait shortened their freezes.
A connection that awaits a retransmission on a slow link is as silent as one whose NAT mapping has changed, and new connections work beside both. A move makes the first fall 5 to 12 s behind.
That holds for what a probe's answer contains today. If it named the viewer's address, most changes could be told apart, which was not tried. `TestKnownIssueUnreportedAddressChangeOnTCPAfterAQueue` is expected to fail.

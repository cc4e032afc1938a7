# On TCP, a slow link lost sound and fell many seconds behind

**Found by** a model that tested the viewer SDK. After the downlink fell to 300 kbit/s, TCP viewers showed pictures 6 to 13 s old, and lost
up to 35% of their audio. A UDP viewer stayed within 2.2 s.

**Cause.** A trace of the sender showed three. The estimate of the capacity halves with each sample, so it took 2 s to fall from 26 Mbit/s,
and 220 kB were queued meanwhile; UDP would have dropped them. TCP releases packets in bursts after a retransmission, which kept the
estimate too high. And the viewer took TCP's gaps of 600 ms for a dead relay, so it resumed elsewhere, where a new sender filled the same
link.

**Fix.** On TCP, the sender holds video while its oldest unreported packet is overdue, and after a backlog of 700 ms lowers the estimate to
the rate of that backlog. A restart on the same connection does not rewind. A viewer on TCP whose frames have recently queued for 200 ms
waits 2 s for a silent relay. Three viewers in each run, with the most silent audio and the oldest picture: before, 7% and 10.1 s; with the
hold alone, 37% and 8.8 s, because of the resumes; with the viewer's wait too, 6% and 5.6 s; with all three, 1% and 2.3 s, then 0% and 2.5
s.

**A regression.** A model that tested this fix found that one late frame from the host, or one retransmission, also counted as a queue, so a crash then froze a fast TCP
viewer for over a second. Such frames arrive at once, so the lateness must now last for 300 ms. `TestLateHostDoesNotDelayARecoveryOnTCP` fails without that.

**A second regression.** A model that tested the clients found that a crash stopped the video for 20 s on TCP paths with an RTT of 500 ms. The sender took the path's
validation for a round trip of 100 ms, and its RTT is the minimum of 20 s. So some keepalive was always overdue, and the hold never ended. The 100 ms had been counted
from a repeated resume. Such a validation is no longer a sample, on either transport, and the hold needs video in flight.

**A fourth cause.** 8 of 43 viewers still fell 5 to 12 s behind. Three guesses failed: the RTT sample restored (2 of 10 viewers), a packet that is overdue after
RTT + 100 ms (4 of 10), and a hold that ends only without a queue (3 of 12). A trace of the kernel's queues then showed that exactly the late viewers had resumed elsewhere.
The first loss starts a recovery before any frame is late. The restart's answer waits behind the queued media, and a probe's new connection can overtake it. The next sender
started with the fast link's estimate, and queued 250 kB.

**Its fix.** A recovery on TCP waits 2 s after each packet of its relay. And a sender on TCP keeps only one keyframe in flight beyond what has recently arrived.
None of 55 viewers was then over 2.7 s behind or lost over 3% of its audio. With the sender's part alone, 4 of 20 resumed, and the worst had 4.3 s and 12%.

**A third regression.** A model that tested this found that a relay's failure just after a brief loss then froze a fast link for 2 s. The wait now also needs frames that have queued, which they
have by the time that a probe is answered. None of 30 viewers resumed or was over 2.7 s behind. `TestBriefLossDoesNotDelayARecoveryOnAFastTCPLink` fails without that.
A viewer whose probe is answered before any frame has queued still moves. The first version of `TestTCPViewerStaysWhileItsRestartWaitsBehindMedia` had that case, on a fast link, and now has a slow one.

**Frequent reports.** With a report every 250 ms, the first queue lasted up to 4.1 s, over 40 phases of the GOP in the simulation. A viewer on TCP now reports after 50 ms, within its budget of 13 reports a second,
and the window follows the interval of the reports. The worst is 2.5 s. Reports after a number of packets reached only 3.1 s. Reports without the budget reached 2.1 s, but froze a viewer with an uplink of 24 kbit/s.
On real processes, 9 of 9 viewers stayed within 2.3 s, and those on UDP within 2.2 s. A relay gets three times the reports from its TCP viewers, except during an overload hint.

**Rejected.** `TCP_NOTSENT_LOWAT` was not tried: it does not limit what the kernel has already sent into a congestion window from the fast
link. A longer timeout for every TCP viewer would stop the buffer from hiding a crash.

**Cost.** On a TCP link that is already queueing, a relay crash is noticed after 2 s. What was sent before the first report, a little over a
keyframe, still delays the audio once. Released SDKs get only the sender's part.

**Tests.** `TestSlowTCPLinkQueuesLittle`, `TestTCPLinkThatBecomesSlowLagsNoMoreThanUDP`, `TestGapOnTCPCausesAMoveOnlyOnAFastLink`, `TestTCPViewerStaysWhileItsRestartWaitsBehindMedia` and those of `internal/native/sender/tcp_path_test.go`.

## Why no fix is possible

One delay of the sound remains, at the moment when the link becomes slow. For a round trip, the sender sees the same as on a link that has stayed fast, where it must send a keyframe at once.
TCP cannot withdraw those bytes or let later ones pass. A keyframe of 60 kB takes 1.6 s at 300 kbit/s, which is twice the viewer's buffer.

The frames of the round trip and of one report interval add to that.
`TestKnownIssueTCPLinkThatBecomesSlowDelaysTheSound` is expected to fail.

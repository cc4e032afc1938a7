# A brief return of the link during a partition ended playing shows

**Found by** a model that tested the show's state. The link between two regions returned for 2 s, and `show.ended` then had the highest sequence for 39 s.

**Cause.** The other side [learned the repeated `show.live`](partition-ends-shows.md), and inferred its next absence above it. The return fell between two probes, so the origin's side did not repeat again.

**Fix.** A gateway that learns of a higher sequence while the origin's side is mostly silent infers nothing until that side must have repeated its event: for three times the partition's age, plus 3 minutes. Its own repetitions count from there.
The origin's side now also repeats the event of a host that starts during the partition. Each repeated event states when the partition began and when the next one is due, so a gateway that restarts waits too.

**Failed attempt.** Our first version forgot an ended show, and the partition's age with it, when its origin returned to gossip before its announcement. The test failed in 2 of 5 runs.
It also waited after any return of a host while only the probed `peers` were down, so a dead region's show could stay live for 6 hours. A return now counts only if it retracts an inferred absence. `TestDeadRegionsShowEndsAfterItsPeersDiedAndItsHostStalled` fails without that.

**Rejected.** Faster probes only shorten the return that they miss. A repetition every 20 s would use up a generation's sequences in 37 minutes, and no end could exceed it if that side died.

**Cost.** A region or machine that dies within about 20 s of such a return gets its events that much later, by at most 6 hours. So does a region whose `peers` are down, if its link has also failed for a while. If its side noticed the return and dies hours later, it can have repeated too often for the others to catch up in a day. If the origin dies after the partition and all gateways then restart, they wait for the repetition that would have come next.

**Tests.** `TestBriefReturnOfTheLinkEndsNoShow`, `TestBriefReturnOfTheLinkDoesNotEndALaterHostsShow` and `TestSideThatDiesAfterABriefReturnGetsItsEnd`. The first two fail without the fix.
`TestGatewayThatRestartsAfterABriefReturnEndsNoShow` fails without those two times.

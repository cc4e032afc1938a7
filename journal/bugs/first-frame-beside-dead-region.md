# The first frame missed 1.5 s beside a dead region, and for stock WHEP players (open for WHEP)

- **Found by** a model that ran `regions.toml` and `showtime.toml`.
- **Symptom.** Joiners of a dead region needed 1,696 ms at the median. Stock WHEP players had a p99 of 2,378 ms.
- **Cause.** The SDK first asked another region after 800 ms, and then gave its own region 400 ms more. Those two waits need not be consecutive.
- **Fix.** If no relay has answered at all, other regions are asked after 480 ms. In the simulation, at an RTT of 170 ms, the first frame took 1,643 ms and now takes under 1,500.
- **A second fix.** The home region's 400 ms followed the other region's round trip, which missed the limit from an RTT of 260 ms. They now end 500 ms after the request, but no sooner than 120 ms after its answer.
  On real processes at an RTT of 350 ms, the first frame took 1.65 s and now takes 1.36 s.
- **Failed attempt.** Accepting at once an answer that took over 380 ms met the limit at an RTT of 450 ms, but not at 500 ms. A link that has just returned gives such answers too, so a viewer who had tapped while offline
  played from the other region (`TestJoinWhileOfflineEndsAtHomeOnUDP`).
- **Cost.** A join whose region is silent for 480 ms costs another region a handshake. A region that pauses for about a second loses its joiners, however distant the next one is.
- **Tests.** `TestJoinBesideADeadRegionMeetsTheFirstFrameLimit` fails without the fix. `TestKnownIssueWHEPViewersMissTheSDKsLimits` is expected to fail.

## Why no fix is possible

We held that the limit must be missed from an RTT of about 380 ms, because a joiner should stay through a second's pause of its region. [region-failover](../region-failover.md) gave up
that second, and the test now passes at 450 ms. A join without a pass takes two round trips, so some bound remains: about 550 ms now, and 750 ms with no wait at all.

A stock WHEP player needs three round trips of HTTPS and two of ICE and DTLS. At 200 ms that is 1 s before the keyframe starts, and one lost SYN adds the kernel's 1 s.
No server can shorten that ([whep-first-frame](../whep-first-frame.md)).

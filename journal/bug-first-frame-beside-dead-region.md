# The first frame missed 1.5 s beside a dead region, and for stock WHEP players (partly open)

- **Found by** a model that ran `regions.toml` and `showtime.toml`.
- **Symptom.** Joiners of a dead region needed 1,696 ms at the median. Stock WHEP players had a p99 of 2,378 ms.
- **Cause.** The SDK first asked another region after 800 ms, and then gave its own region 400 ms more. Those two waits need not be consecutive.
- **Fix.** If no relay has answered at all, other regions are asked after 480 ms. In the simulation, at an RTT of 170 ms, the first frame took 1,643 ms and now takes under 1,500.
- **Cost.** A join whose region is silent for 480 ms costs another region a handshake.
- **What remains.** The home region keeps about a second, or a short pause would send its joiners abroad. Two round trips and a keyframe follow, which exceed the rest from an RTT of about 260 ms.
  A stock WHEP player needs three round trips of HTTPS and two of ICE and DTLS. At 200 ms that is 1 s before the keyframe starts, and one lost SYN adds the kernel's 1 s.
  No server can shorten that ([whep-first-frame](whep-first-frame.md)).
- **Tests.** `TestJoinBesideADeadRegionMeetsTheFirstFrameLimit` fails without the fix. `TestKnownIssueSlowJoinBesideADeadRegion` and `TestKnownIssueWHEPViewersMissTheSDKsLimits` are expected to fail.

# A viewer's own requests kept a slow uplink full

- **Found by** a model that checked the promises in the SDK's simulation.
- **Symptom.** On a lossy uplink of 24 kbit/s with a long queue, some viewers never settled.
- **Cause.** Hedges, retransmissions and recovery rounds repeat about every 120 ms, whatever the measured RTT. One recovery round has over 2 kB, which is seven times that link's rate.
  Feedback waited behind them, the relay paused, and that started the next recovery.
- **Fix.** If the measured RTT exceeds that of the idle link by 400 ms, every interval is at least one RTT, up to 2 s. A periodic check gives the idle link's RTT.
- **Result.** Of 300 seeds of 30 s, 4 had a freeze after second 15 and now 1 has, which renders 826 frames. The mean time to the first frame is unchanged at 2.6 s.
- **A second cause.** Seed 752 of 1,200 still froze until 15.2 s. The join's check waited 4 s behind the abandoned attempts, and five more hedges doubled that queue.
  Hedges now wait while answers to those attempts arrive. None of the 1,200 seeds then had a freeze after second 11.
- **Failed attempts.** The first version paced every path with an RTT of 400 ms. A model that tested the SDK showed that such a path then recovered up to one RTT later.
  The excess over the lowest sample, the spread of the samples and the age of the latest answer do not tell the two apart, because the queue forms before the first sample.
- **Cost.** For its first 8 s on a path whose RTT really is that long, a viewer repeats a lost request after one RTT instead of 120 ms.
- **Test.** `TestRequestsDoNotKeepASlowUplinkFull`. Without the fix, seed 21 is not playing after 30 s, and without the second, seed 752 freezes. `TestLongPathWithoutAQueueIsUsedAsSoonAsItReturns` fails with the first version.

# A viewer's own requests kept a slow uplink full

- **Found by** a model that checked the promises in the SDK's simulation.
- **Symptom.** On a lossy uplink of 24 kbit/s with a long queue, some viewers never settled.
- **Cause.** Hedges, retransmissions and recovery rounds repeat about every 120 ms, whatever the measured RTT. One recovery round has over 2 kB, which is seven times that link's rate.
  Feedback waited behind them, the relay paused, and that started the next recovery.
- **Fix.** From a measured RTT of 400 ms, every interval is at least one RTT, up to 2 s.
- **Result.** Of 300 seeds of 30 s, 4 had a freeze after second 15 and now 1 has, which renders 826 frames. The mean time to the first frame is unchanged at 2.6 s.
- **Cost.** On a path whose RTT really is that long, a lost request is repeated after one RTT instead of 120 ms.
- **Test.** `TestRequestsDoNotKeepASlowUplinkFull`. Without the fix, seed 21 is not playing after 30 s.

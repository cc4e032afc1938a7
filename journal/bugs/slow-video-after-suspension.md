# Video stayed slow for 6 s after the app's suspension

- **Found by** 12,000 seeds of the SDK's simulation of overlapping faults, after its fuzz target had failed.
- **Symptom.** With 3 seeds, the sender's estimate of a link of 15 Mbit/s was under 300 kbit/s after a suspension. One more seed was short of frames on the weakest link.
- **Cause.** A report could overtake the restart, so the sender did not rewind. It took the suspension's losses and delays for an overload, or on TCP its duration for a slow delivery.
  In the fourth seed, the relay died just after a resume, and the viewer waited 4 s for an uplink of 24 kbit/s to send that resume's copies.
- **Fix.** No estimate uses the packets that were in flight while feedback paused for 850 ms, or 2 s on TCP. While a viewer allows for a slow uplink, it probes two relays every 450 ms, and an answer ends the wait.
- **Cost.** A path whose reports all come further apart is not measured. A silent relay costs a slow uplink two probes per round trip.
- **A second bug.** With 18 seeds, and 12 in 0.3.0, `Poll` returned a deadline in the past, which cost one needless wake-up: a decision about a leading relay had outlasted the next round's time.
- **A third bug,** in 1 of 22,000 further seeds. The sender took its own backlog for a longer route, and that RTT with 5% of random loss for a queue of other flows. That signal now needs a second of samples after a route change.
- **Tests.** `TestOverlappingFaults` has the four seeds, and 1697 and 309799 for the other bugs. `TestProbesEndTheSlowUplinkAllowance` fails with a single round of probes. `FuzzOverlappingFaults` runs again.

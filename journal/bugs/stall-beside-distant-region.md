# A stalled SDK never moved to a distant region

- **Found by** a model that tested the SDK.
- **Symptom.** With UDP dropped between two regions, viewers stayed without video if the host's region was 180 ms away on TCP, or 360 ms on UDP.
- **Cause.** Each round decided one home RTT and 300 ms after its probes. A later answer caused no decision, and the next round discarded it.
- **Fix.** Such an answer schedules a decision. The longest gap of 15 viewers was then 5.9 s.
- **Cost.** Apps need the new SDK.
- **Test.** `TestStalledViewerMovesToADistantRegion`.

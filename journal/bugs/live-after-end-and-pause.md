# `/audience` said `live` after an end, when the paused origin resumed (open)

- **Found by** a model's checker of recorded requests, once in two runs of 8617230 with 71 faults.
- **Symptom.** An origin was paused for 5 s. Its host moved to another relay, and `/end` got 204. The state was `ended`, but from 1.5 s after the pause, three queries in two regions got `live` within 1.2 s. The host and its standby had stopped.
- **Cause.** Not traced. The case was not repeated, nor run with a440b97.
- **Fix and test.** None.

# Attempts get no answer at a fifth of a relay's CPU time

- **Found by** a model that measured a deep overload ([deep-overload](../deep-overload.md)).
- **Symptom.** At 20% of their CPU time, or under pauses of 850 ms in each second, relays left restarts unanswered for over 3 s.
- **Cause.** The relay's gaps exceeded the longest silence timeout that it could hint, so all viewers kept restarting. It read their requests more slowly than they came, and a full socket dropped the newest.
- **Fix.** A longer hint, and one answer for all waiting copies: see [deep-overload](../deep-overload.md#answers-at-a-fifth-of-the-cpu-time).
- **Cost.** For 3 s after a pause of 500 ms, the remaining viewers need 1.5 s to detect their relay's crash.
- **Failed attempts.** In the fleet simulation, 15 s of the fault, three seeds each. The figures are unanswered attempts, of 500 to 1,500.

| Stale requests | At 25% | At 20% | Under pauses |
|---|---|---|---|
| Restarts, probes and checks are dropped (then kept) | 0, 0, 0 | 58, 296, 345 | 425, 212, 201 |
| Restarts are answered | 5, 0, 0 | 230, 829, 714 | 205, 65, 177 |
| The same, without a rewind of the media | 0, 35, 0 | 304, 41, 204 | 79, 116, 40 |
| Checks are answered too | 5, 0, 0 | 589, 769, 3 | 7, 416, 122 |
| One restart per address in 750 ms, without a rewind | 1, 0, 0 | 155, 816, 55 | 22, 89, 21 |

Each variant helps under pauses, none reaches 0, and all impair more seconds at 25%: 69 to 91%, against 58 to 79%.

A second attempt gave a backlog of stale requests priority over all media. Four seeds each, with the damaged sound in s per minute in parentheses:

| Reads before the next polls | At 25% | At 20% | At 10% |
|---|---|---|---|
| Up to 6, dropping (then kept) | 0, 62, 0, 0 (0 to 8) | 543, 850, 456, 58 (3 to 9) | 888 to 920 |
| Up to 64, dropping | 20, 1, 0, 0 (0 to 4) | 244, 898, 309, 71 (5 to 14) | 880 to 907 |
| Up to 64, answering | 0, 0, 0, 0 (1 to 18) | 687, 15, 39, 9 (20 to 26) | 888 to 947 |
| Unlimited, answering | 1, 0, 0, 0 (0 to 19) | 53, 808, 50, 22 (24 to 38) | 896 to 971 |

Answers then cost up to half of everybody's sound, whose loss causes more restarts.

## Where no relay can keep the promise
A refusal costs a read and a send, about 20 µs. A relay does not control how many first requests arrive, so with *c* cores it cannot answer more than 50,000 × *c* a second, even if it does nothing else.
At 10%, the simulated relay has 0.036 cores for 800 viewers. That is about two answers per viewer-second without any media, feedback or relay link, and a viewer in a silence sends a restart and up to three probes per round.

- **Tests.** `TestFleetAnswersEveryAttemptInADeepOverload`, at 20%, and `TestFleetAnswersEveryAttemptUnderLongPauses`.

## One failure with a stricter check

A canceled join at first excused all pending attempts of its viewer. It now excuses only itself, and a keyframe's hedge that has reached a relay needs a reply within 3 s.
With that check, `TestFleetAnswersEveryAttemptInADeepOverload` failed in 1 of 30 runs, with 3 of 533 attempts. About 430 further runs, which traced each viewer's attempts, all passed.
A seed does not determine a run. The test under long pauses passed all 78 runs.

## A cycle of polls longer than the longest timeout
With bundles, the usual CPU time and so the quota fell by a quarter, and 1 of 17 runs failed. Traces at lower quotas showed two modes. Either hardly anybody restarts, or one cycle of polls exceeds 1.5 s.
Then all viewers restart, their requests take all of the CPU time, and the socket's queue stays at 2 s. A hint was renewed after 1.5 s, just when that timeout expired. It is now also sent after 1.1 s of silence.

| At 17% of the usual CPU time | Simulations | With an unanswered attempt | With an answer later than 1.2 s | Damaged sound, s/min |
|---|---|---|---|---|
| Before | 20 | 6 | 8 | 19 |
| Not kept: only child relays are polled between the reads of a backlog | 20 | 4 | 8 | 26 |
| **A hint after 1.1 s of silence** | 22 | 0 | 0 | 12 |
| Both | 21 | 0 | 3 | 14 |

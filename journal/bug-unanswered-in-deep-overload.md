# Attempts get no answer at a fifth of a relay's CPU time (open)

- **Found by** a model that measured a deep overload ([deep-overload](deep-overload.md)).
- **Symptom.** At 20% of their CPU time, or under pauses of 850 ms in each second, relays leave restarts unanswered for over 3 s.
- **Cause.** The relay drops requests that have waited for 800 ms. But the drops are not the limit: it reads requests more slowly than its viewers send them.
- **Failed attempts.** In the fleet simulation, 15 s of the fault, three seeds each. The figures are unanswered attempts, of 500 to 1,500.

| Stale requests | At 25% | At 20% | Under pauses |
|---|---|---|---|
| Restarts, probes and checks are dropped (kept) | 0, 0, 0 | 58, 296, 345 | 425, 212, 201 |
| Restarts are answered | 5, 0, 0 | 230, 829, 714 | 205, 65, 177 |
| The same, without a rewind of the media | 0, 35, 0 | 304, 41, 204 | 79, 116, 40 |
| Checks are answered too | 5, 0, 0 | 589, 769, 3 | 7, 416, 122 |
| One restart per address in 750 ms, without a rewind | 1, 0, 0 | 155, 816, 55 | 22, 89, 21 |

Each variant helps under pauses, none reaches 0, and all impair more seconds at 25%: 69 to 91%, against 58 to 79%.

- **Test.** `TestKnownIssueUnansweredAttemptsInADeepOverload` is expected to fail.

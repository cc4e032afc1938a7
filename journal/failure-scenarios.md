# Failures and operations as scenarios

## Problem
Regional failures had only run in the cascade's simulation, and operations only with one viewer. Nothing had run real relays over a
backbone with delay and loss through those failures, or audited them.

## Choices
| Choice | Reason |
|---|---|
| New fault kinds, not more end-to-end tests | The runner already has the audit, the links and the recovery metrics. |
| Several faults per file | A run starts up to 155 processes. Faults that hit the same viewers are at least 10 s apart, which `stranded_pct` needs. |
| The target `parent` | `feeder` can select the origin, which has as many children as any parent. |
| The cohort `downstream` | The goal "no reconnect" is about a parent's subtree. Its own viewers must resume. |
| A ticket lifetime of 18 s in `operations.toml` | The documented rotation waits one lifetime before `retire`. |
| An unfinished operation makes the run partial | A rolling restart that is stuck would otherwise pass. |

Runs on the shared 8-core machine had up to 2 s of generator lag, and gave only audits, all clean. The figures are from one run of each
file on 32 cores; [scaling.md](../docs/scaling.md#scenarios) has the table.

## Bugs found
| Symptom | Cause | Fix and its gain alone |
|---|---|---|
| 1 of 81 viewers made a full handshake in a rolling restart (8 cores). | It was admitted as the drain began, and tickets are requested only after the first frame. | A drain requests them at once, and the move waits up to 1 s for them. Then 0 of 3,497 (32 cores). |
| After a region's death, 9 of 485 viewers froze for over 4 s: recovery p99 5,554 ms, p95 2,734 ms. | The one UDP probe of another region was lost and the TCP probe was not. The viewer changed to TCP and back, and each change restarted the wait for its home region. | A TCP answer from another region first repeats the UDP probe. In virtual time the first packet comes after 2.06 s instead of 4.87 s. |

## Wrong guesses and misses
- We expected an origin's restart to freeze every show, because WHIP cannot move a host. The first run did freeze for 630 to 810 ms, but its
  grace period was shorter than the drain timeout, so the origin was killed. After an orderly exit, hosts on loopback return within the
  playout buffer. Real hosts are slower. `recovery_ms` missed that freeze, which began 5 s after the signal; `freeze_pct` caught it.
- The first frame's p99 in `regions.toml` is 1,743 ms. It is 336 ms until the region dies. The 83 later taps in that region take 1,696 ms
  at the median, because the SDK first makes five attempts at home and then gives home 400 ms more.
- The load ratio is 2.08 at a mean of 22 viewers. The show's two primaries took about 40 viewers each in the 0.9 s before it counted as large.
  The allowances are absolute (12 and 32 viewers), and are under 1% of a relay of 6,000. Lower ones would add redirects, so they stay.
- `large-region.toml` was invalid, with lag peaks of up to 274 ms. The VM had steal time, and the generator had reserved heap for 430
  viewers, not 3,400. It now reserves for the peak. We did not separate the two causes.
- With about 23 viewers each, relays serve 180 viewers per core, against 509 with 8 relays. We did not profile the difference.

Not covered: both roots dying together, a parent that is late but never silent, WHEP viewers, and a rotation of the root key under load.

## Release 0.2.0 on the overload scenarios
cc618db with only the new scenario fields added, at `cores8`. One run each, four at a time on 8 vCPUs each of a 32-vCPU AMD EPYC machine, with steal time at 3.6% of the busy
time. All four were valid, with clean audits.

| Scenario | Status | Figure | Measured | Limit |
|---|---|---|---|---|
| brownout | fail | Impaired seconds at 60% of the CPU, % | 90.9 | 35 |
| | | Audio damage then, ms/min | 38,307 | 3,000 |
| | | Simulcast joins admitted then, % | 40 | 80 |
| | | Unanswered attempts, % | 15.8 | 0.1 |
| | | Impaired seconds from 7 s after, % | 0.28 | 3 |
| gray-failures | fail | Resumes per viewer-minute beside a slow relay | 0.82 | 0.6 |
| | | Impaired seconds under slow roots, % | 2.1 | 8 |
| | | The same with 40% loss on a root's link | 19.7 | 8 |
| | | The same with 20% loss on the backbone | 74 | 15 |
| | | Stranded, % | 31.6 | 0.5 |
| sale-peak | fail | First frame p99 during the faults, ms | 1,594 | 1,500 |
| | | Viewers who noticed the kill, % | 0.8 | 10 |
| fleet, on one machine | partial: 198 recovery samples | First frame p99, ms | 297 | 1,500 |
| | | Redirected, %; highest load over the mean | 0; 1.08 | 10; 1.25 |

The CPU quota was accurate: brownout's relays used 0.213 and 0.196 cores of 0.212 and 0.196.

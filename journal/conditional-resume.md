# A probe and a resume in one round trip

## Problem
After a crash, a resume left at 355 ms and was admitted at 460 to 530. A viewer first waited for a probe's answer, so that a radio stall cost no ticket, and for
340 ms, so that a pause of 200 ms cost none. Only the 200 ms link resumed at once, and [paid for it](recovery-timing.md): 82% of its viewers noticed such a pause.

`experiments/recovery/timeline` showed who notices. In `surge-zone.toml`, 42 of the 62 were on that link, and half of those had sent their resume to a relay that had died too.
Most of the others were offline for another reason, which is 0.5 to 1.2% of all viewers and the floor of this metric.

## Options
| Option | Verdict |
|---|---|
| Resume at once on every link (`no-condition` below) | Every pause and NAT rebinding spends a ticket, and two relays send one backlog. |
| A probe's answer says for how long the viewer's relay has been silent | Not built. Another relay cannot tell a pause from a death sooner than the viewer can, so it saves about 50 ms, and not the round trip. |
| **The resume carries a condition, which its target decides** | Chosen. The wait for a pause overlaps the request's way to the target. |
| Hedge with the next ticket | Not built. Both relays would send a credit of 80 kB over a link with 30% to spare. |
| **Hedge with the same ticket** | Chosen. P2 itself picks one sender. A split vote spends the ticket and costs a round trip, so hedges leave 20 ms apart. |

The limit of about 140 ms applies only to a viewer who does not wait for a pause. A viewer under a deadline of 400 ms does not, and on Wi-Fi is admitted after 130 to 150 ms.
With a buffer of 800 ms we spend 120 ms more, because a pause would otherwise move a relay's whole audience.

## Each change by itself
`experiments/recovery/compare.sh 100 'relay_kill|relay_pause|nat_rebind' VARIANT`, in virtual time, before the third target. Each cell is the percentage in the links' mix,
and in parentheses on the 200 ms link. The first row has 60 seeds per link. One relay dies here, so the hedge has little to gain.

| Variant | Notice a crash | Notice a pause | Notice a NAT rebinding | Resume in a pause |
|---|---|---|---|---|
| Before | 1.2 (23) | 4.1 (82) | 0.6 (12) | 5.2 |
| `no-speculation`: probes first | 5.0 (99) | 0.3 (6) | 0.9 (15) | 0 |
| `no-condition` | 0.8 (15) | 3.8 (63) | 4.6 (92) | 99.7 |
| `one-target` | 0.7 (14) | 0.1 (2) | 1.6 (27) | 0.2 |
| **All** | 0.6 (12) | 0.2 (3) | 1.3 (22) | 0.2 |

A NAT rebinding is the price: on an uplink of 500 kbit/s, the restart waits 38 ms behind the resume's two copies. With three copies and the hedge before it, 30% noticed.

## Real processes
At `cores32` on a 32-vCPU AMD EPYC, one run each. Steal time is relative to the busy time. Every run passed.

| Scenario | State | Seed | Steal, % | Sent, p50 ms | Admitted, p50 / p99 ms | Notice the crash (`glitched_pct`), % |
|---|---|---|---|---|---|---|
| `surge-zone` | Before | 701 | 9 | 350 | 456 / 794 | 3.75 |
| | Condition, and two targets | 701 | 5 | 158 on cell_good | 324 / 741 on cell_good | 4.14 |
| | No wait for a busy target, and three targets | 721 | 4 | 150 | 323 / 607 | 1.70 |
| | The same | 722 | 18 | 162 | 337 / 623 | 1.95 |
| `crash-herd` | Before | 701 | 6 | 354 | 527 / 828 | 6.0 |
| | Condition, and two targets | 701 | 1 | 173 on cell_good | 358 / 503 on cell_good | 2.2 |

The figures of `crash-herd` are those of the report's time table, which are 0.2 to 0.6 points below `glitched_pct` in `surge-zone`.

**The second row was a wrong guess.** A viewer whose speculative target had not answered waited twice the probes' lateness for it, which had protected a herd from two
backlogs. Now that rule applied to all links, and the uplink's queue looked like lateness. On cell_weak, the viewers with a dead target were admitted at 850 ms, and 36 of 304 noticed.
A shared ticket makes the rule unnecessary. Without it, 2 and 3 noticed. The third target was not measured by itself: in the second row, 9 of 27 who noticed on the 200 ms link had two dead targets.

Alternating with 909628e, at under 0.5% steal time, before the third target:

| | 909628e | After |
|---|---|---|
| `experience`, seeds 201 and 712: impaired seconds, % | 0.35; 0.35 | 0.23; 0.24 |
| Damaged audio, ms per minute | 38.5; 36.6 | 36.7; 32.8 |
| Notice the pause, % | 7.1; 6.8 | 2.2; 2.0 |
| Notice the crash, % | 1.9; 3.1 | 1.5; 1.6 |
| Notice the partition, % | 16.1; 15.3 | 16.8; 18.0 |
| Notice a NAT rebinding, of 62 and 64 | 0; 1 | 2; 3 |
| First frame p99, ms | 523; 499 | 551; 555 |
| `split-ownership`, seed 711: recovery p99, ms | 1,846 | 1,115 |
| Stale sends p99, ms | 34,775 | 645 |

The first frame's p99 was already 550 to 570 ms [before these changes](presentation-deadline.md#shows-without-a-deadline), and is unexplained.

## What the load tests count
- `reconnect_pct` at first left out declined resumes, which changed its meaning. It counts them again, and `undeclined_reconnect_pct` does not. In virtual time, a pause of 200 ms
  gives 100% and 0%. So the design misses the advisory 10% of `experience.toml`. The column "Resume in a pause" above has the second figure.
- `lost_reply` began at the first resume. That had become the conditional one, which is declined, so no admitted resume lost its reply: `TestRecoveryFromOneFault` had no stale send.
  It now begins at the first resume without a condition. The `split-ownership` rows above predate that, and do not compare the same fault.
- If the reply of an admitted conditional resume is lost, the viewer repeats the resume only after a probe's answer. That costs one more round trip than for an ordinary resume.
  At an RTT of 300 ms it also cost a second ticket in 4 of 37 gaps, until the repetition got a round trip of its own.

## Waiting until a pause is ruled out
`reconnect_pct` is right to count a declined resume: the phone makes a key pair and sends 2.4 kB, and the target opens the ticket and holds a slot. But a viewer cannot tell a pause of 200 ms from a crash
before about 270 ms of silence, so a resume that does not start in such a pause is admitted at least one round trip later in a crash. We measured both ends, in virtual time:

| The conditional resume leaves | Start a resume in a pause, % | Notice it | Notice a crash, % | Of a herd of 24 with little spare CPU, frozen after 2 s: mean (range) |
|---|---|---|---|---|
| **At the silence timeout** | 99.6 | 0.2 | 0.4 | 5.1 (2 to 10) |
| As late as it can without a later admission | 58 | 0.2 | 0.4 | Not run |
| After 280 ms, if the buffer then covers one repair (`experiments/recovery/wait-for-a-pause.patch`) | 8.7 | 0.2 | 0.6 | 13.6 (9 to 17) |

The first three columns are `TestNoticedFaults` with 40 to 60 seeds per link, counting declined resumes. The last is `TestKnownIssueSlowHerdWithLittleSpareCPU` with seeds 1 to 20.
Only the last row meets the advisory limit. It makes nobody notice less, freezes 2.7 times as many of a herd, and fails `TestCrashIsAnsweredInOneRoundTripAfterAPause`
and `TestResumeAtARelayThatHasJustDiedIsReplaced`. So we keep the first, and miss that limit.

## Where a resume's time goes
`experiments/recovery/trace-resumes.patch` and `summarize-trace.sh` time each phase inside the relay. The values are p50 / p90 / p99, in ms.

| Phase | `surge-zone`, seed 721 | `crash-herd`, seed 701 |
|---|---|---|
| In the socket | 0.7 / 2 / 5 | 1.1 / 5 / 59 |
| The hold, which the viewer has asked for | 57 / 97 / 100 | 62 / 98 / 100 |
| From its end to the queue | 0.7 / 2 / 6 | 2.1 / 25 / 69 |
| The queue and the key exchange | 0.2 / 1 / 4 | 1.7 / 38 / 123 |
| The store, with one replica dead | 8.7 / 12 / 16 | 19 / 55 / 116 |
| Back to the shard | 0.1 / 1 / 4 | 3.5 / 34 / 97 |

So in a zone's loss on one machine, the relay and the store take about 10 ms. The store's limit is 3 ms, an emulated round trip and an fsync, and it takes 6 without a herd and with three replicas.
The rest of the 44 ms that admission took beyond the round trip is on the link: jitter, and the request's own transmission. The 144 ms of the [full-size run](full-size.md) did not appear here.
Its hosts had lost a quarter of their cores to other tenants, and the right column shows that every phase grows when threads wait for a core. That explanation is not verified at full size.
The report's "beyond the round trip" now includes the hold.

## What stands in the way
A quarter of the viewers on the 200 ms link still notice. They are admitted at 510 ms, and their link has 30% to spare for the backlog, so the next keyframe finds their buffer low.
Of 400 such viewers in virtual time, 16% noticed. Nothing that we tried was worth its cost:

| Variant | Notice, % |
|---|---|
| No extra parity after a continuation | 21.5 |
| Audio copies on slower links | 17.3 |
| Slow playback below two thirds of the buffer, instead of half | 12.3, and the p95 of everyone's delay rises by 34 ms |
| That, and extra parity for 1.2 s; or audio parity; or a low buffer for 2 s | 13.8; 14.0; 12.5 |

The cause was the link's queue, and [herd-backlog](herd-backlog.md#slow-links) halves that share.

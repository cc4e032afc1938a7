# Timing a move by the buffer

## Problem
After a crash, the SDK spent its silence timeout and then three round trips: probe, resume and validation. That was too slow on the 200 ms link, where 95% of the
viewers noticed a crash even with a buffer of 760 ms. It was too fast on Wi-Fi, where 88% left a relay that had paused for 200 ms. No one timeout suits both.

## Changes
- **Credit.** An [address proof](address-proofs.md) removes the wait for validation.
- **Wait.** A viewer gives a silent relay 340 ms, as long as its buffer still covers the resume and two repairs. Up to
  [the length of the wait](#the-length-of-the-wait), the figures below are for 450 ms, the variant `long-wait`.
- **Speculation.** A viewer whose buffer would not outlast the probes sends one resume at once.

## Each change by itself
`experiments/recovery/compare.sh 200 . VARIANT...` runs the real relay, SDK and store in virtual time, with audio, on the four links of `scenarios/experience.toml`.
Each cell is the percentage in the links' mix, and in parentheses on the 200 ms link, from 200 seeds per link at commit 9cab384. On the other three links, nobody
noticed a crash, a rebinding or a pause in any variant.

| Variant | Notice a crash | Notice a NAT rebinding | Notice a 200 ms pause | Start a resume in that pause |
|---|---|---|---|---|
| None of the changes | 4.8 (95.5) | 2.4 (47.5) | 0 (0) | 31.1 (0) |
| Credit alone | 4.3 (85.5) | 0.4 (7.0) | 0 (0) | 31.1 (0) |
| Wait alone | 4.8 (95.5) | 2.4 (47.5) | 0 (0) | 0 (0) |
| Speculation alone | 2.2 (44.5) | 1.9 (37.5) | 0.1 (1.5) | 35.9 (86.5) |
| **All three** | 0.6 (11.0) | 0.4 (8.0) | 1.2 (23.5) | 4.8 (87.0) |
| All, with the restart beside the speculative resume | 0.5 (9.5) | 1.9 (38.0) | 1.6 (31.5) | 4.7 (86.5) |
| All, and always following the speculative resume | 0.6 (11.5) | 0.4 (7.5) | 4.0 (80.0) | 4.6 (84.5) |
| All, speculating on every link | 0.4 (7.5) | 0.4 (7.5) | 1.3 (26.5) | 99.8 (97.0) |

Without any fault, 2.5% of the viewers on the 200 ms link notice something in the same 5 s.

## Wrong guesses
The design was to send the speculative resume *beside* the restart, and to follow the higher epoch as for any resume. But where the old relay is alive, both relays then
send the backlog over a link with 30% of spare capacity. So the restart now waits one round trip, and a viewer who hears its old relay again leaves the new connection.
The relay had to change for that: a Finished that comes with a leave no longer closes the earlier epoch.

Speculation still has a price on the 200 ms link. The credit that a declined resume wastes makes 23% of those viewers notice a pause, against none before, while those who
notice a crash fall from 95% to 11%. A fleet whose relays pause over 3.6 times as often as they crash would be better off without it.

## Network switches
The restart already takes one round trip after the system's notice, and no proof names a new address. What remains is the budget that its copies earn. With 1, 3 and
8 copies, 25.0%, 22.9% and 22.6% noticed a switch, so it stays at 3. Most of the rest have a gap and a delay of the notice that together exceed the buffer.

## On real processes
Commit eb138c1 at `cores8`, with four runs side by side on 32 cores. "Before" is the same build without the three changes. Each cell lists three seeds.

| | Before | After |
|---|---|---|
| `experience`: notice a crash, % (205 to 234 viewers) | 2.3; 6.0; 7.4 | 3.9; 0.9; 2.6 |
| `experience`: reconnect in a 200 ms pause, % | 32.3; 40.6; 35.2 | 9.8; 3.6; 4.6 |
| `experience`: notice that pause, % | 0; 1.2; 1.7 | 1.2; 2.4; 1.7 |
| `experience`: notice a network switch, % | 25.5; 24.6; 20.2 | 26.6; 23.5; 20.2 |
| `crash-herd`: notice the crash, % (1,000 viewers) | 7.5; 5.2; 20.3 | 4.5; 30.7; 6.0 |
| `crash-herd`: recovery p99, ms | 923; 0; 1,877 | 0; 1,253; 0 |

All of these runs passed.

`split-ownership` passed at seed 4. At seed 5, it met every limit but had too few samples for one. Its advisory `stale_send_ms` had a p99 of 11.0 and 6.7 s.
That metric counts from the approval of a resume, so it includes viewers who decline one and rightly stay. They [explain the long samples](results.md#stale-sends).

## The length of the wait
The wait looked free in virtual time, where a relay has no other viewers. In a herd, it comes out of the time that the other relays have for 1,000 resumes.
These are alternating runs of `crash-herd` at commit 029b9c0, four seeds three times each.

| Wait | Valid runs, all passed | Notice the crash, %: median (range) | Worst recovery p99, ms |
|---|---|---|---|
| 450 ms | 9 of 12. In the others the generator lagged, and 44 to 75% noticed. | 26.6 (10.6 to 51.6) | 1,299 |
| **340 ms** | 12 of 12 | 15.4 (4.7 to 24.3) | 1,123 |

The three earlier runs without any wait had a median of 7.5%, so the wait probably still costs a herd something. At 340 ms, a pause of 200 ms starts resumes only on the
200 ms link. That holds in virtual time (4.1% of all viewers), and in one shortened real run at half size, where that link had 8 of the 73 affected viewers resume.

## A declined credit under the new rate controller
At commit 432503c, with 30 to 40 seeds, 60% of the viewers on the 200 ms link notice a pause and 20% a crash. Without credits, none notices a pause and 57% a crash.
A smaller credit for a speculative resume, or a way to cancel it before its answer, might get both. The [conditional resume](conditional-resume.md) later did, and has replaced the speculation of this entry.

## The longest pause between bundles
A viewer leaves a relay 280 ms after its last packet. That time must cover a [bundle's](bundles.md) pause and a stop of the relay of 200 ms, so the pause is bounded by the time in which a crash is answered.
The first bundles paused for up to 160 ms and counted the silence from 70 ms before the announced end. That answered a crash up to 90 ms later, and four fault tests passed only with their fault moved. They have their first timing again.

| Longest pause | Sends a second | Resumes for a stop of 200 ms (limit 10%) | Fault tests of `viewer` |
|---|---|---|---|
| 160 ms, with the later count | 12.1 | Within the limit | 4 fail |
| 160 ms | 12.1 | 35% | Not run |
| 128 ms | Not run | Not run | `TestShortSilenceOfARelayCausesNoResume` fails |
| **112 ms** | 14.2 | 5.8% | Pass |
| 96 ms | 15.5 | 0.1% | Pass |

The hold of a conditional resume has since grown by 20 ms after a pause of 112 ms. Over 200 seeds per link, that lowers the 5.8% to 1.3%. Adding the 20 ms for all viewers gave 0.2%, but also delays the weak links, which have no time to spare.

The sends are from `sweep watch --show audio`, and the resumes from `TestNoticedFaults -trials 40`. With 112 and 96 ms, 0.8% noticed a crash.

Not built: an empty packet within the pause costs the send that the pause saves. Heartbeats between relays would let a resume's target know how long the silent relay has been silent, and allow any pause, at the cost of a new detector.

With 112 ms, `TestLongerRouteThatDropsPacketsCostsAtMostOneRoundTrip` failed on 7 of 60 further seeds (160 ms: 1; before bundles: 0). A lost bundle stops both tracks, and the stopped player skipped to the next keyframe
after the old route's round trip. It now waits until that keyframe would have been due, for up to 600 ms: 0 of 60.

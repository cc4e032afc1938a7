# One deadline for all viewers

## The problem

The SDK showed a frame 870 ms after its capture, of which 756 were buffer, while the links need 68 to 353. Browsers were 700 ms ahead, and won every close bid.
A prototype had shown that a shorter buffer alone makes 68% notice a crash on a weak link, that parity or audio copies alone make playback worse, and that a
standby connection, faster pacing and a finer wake grid gain nothing. It assumed exact clocks, and could not return to the deadline.

## Decisions

**The origin corrects the capture time itself.** The alternative was a separate offset beside each frame, which changes the chunk format for released SDKs and
the relay links. The correction is piecewise linear in the host's time, so the renditions of one picture keep one time. It moves by at most 2%, which the
audio device's drift loop absorbs. The WHEP sender takes it out of the audio timestamps again. A queue that lasts over 15 s looks like a slow clock.

**A WHEP video timestamp is the capture time.** An SEI in each frame would cost each browser a packet per frame. Only keyframes state the delay.

**Cues without video travel in the Opus padding.** They then pass every relay and both protocols unchanged, in order with the sound. A data channel needs SCTP,
and an HTTP poll costs a request per viewer. Only the publisher polls, because a sender gets no media.

**The target stays a buffer delay:** the setting minus the least transit time, but at least what the viewer's frames need, and at most the setting. So wrong
capture times cannot stop playback, and the existing controller needed only other thresholds.

## What each part gains

`experiments/deadline` at 400 ms, 100 viewers per link of `auction.toml`, with a reserve of 30 ms:

| | Delay p95, ms | On the deadline, % | Impaired, % | Video, kbit/s | Egress | Sends/s |
|---|---|---|---|---|---|---|
| All | 441 | 97.8 | 0.29 | 1,675 | 1.00 | 59 |
| Without audio copies | 544 | 83.6 | 1.22 | 1,675 | 0.95 | 57 |
| Without parity | 490 | 92.2 | 0.85 | 1,675 | 0.96 | 59 |
| Without the lower rendition | 546 | 90.3 | 1.53 | 1,992 | 1.15 | 58 |
| With batches (and 4,638 silence timeouts an hour) | 442 | 97.7 | 0.42 | 1,674 | 1.01 | 43 |
| Without trailing | 440 | 99.8 | 0.34 | 1,675 | 1.00 | 59 |
| A show with one rendition | 622 | 90.3 | 1.50 | 1,996 | 1.16 | 57 |

**Audio copies took three attempts.** Repeating the previous two *frames* left 4.05% impaired on cell_weak. I blamed false signals of congestion, but allowing
copies during them gave 3.88%. A repair on the host's uplink releases 4 to 6 frames at once, which share one packet. Counting the copies of each frame gave 0.78%.
An immediate duplicate of urgent packets gave 0.54 against 0.63%. A trace then showed that such a bundle has no room for copies, and the next packet none for
the bundle. A further packet, and copies in place of keepalives, gave 0.03%.

**Trailing is a trade** (20 viewers per link, before the last step above):

| A viewer trails after lateness in | On the deadline; impaired, % | The same on `cellular.toml` |
|---|---|---|
| 3 of 12 windows of 1 s | 99.1; 0.42 | 90.3; 4.50 |
| **2 of 12 windows of 3 s** (2.5 s was chosen) | 96.8; 0.34 | 72.4; 3.04 |
| 1 of 12 windows of 2 s | 92.4; 0.25 | 61.9; 2.33 |

## A relay's crash

`TestFaultsUnderADeadline`, with 40 to 60 viewers per link. Each row adds to the previous one.

| Viewers who notice, % | A crash | On cell_weak | A pause of 200 ms |
|---|---|---|---|
| Silence timeout of 70 ms | 12.3 | 37 | 14.5 |
| A reserve: trail by up to 30 ms to cover a resume | 8.3 | 17 | |
| The audio of a backlog first, and a part of the byte budget for it | 7.6 | 10 | 6.8 |
| Copies for bundles | 4.9 | 2 | 4.3 |

cell_edge always notices: its resume takes 270 ms. That is 5% of the viewers, and the advisory limit.

My wrong guess was to let viewers with spare buffer probe first, to save resumes. The simulation showed no cost. In real processes, cell_good had its media
with 30 ms to spare, and on a machine with 32% steal time 31% of all viewers noticed. It now resumes at once, with over 100 ms to spare, and needless resumes stayed at 0.6 an hour.
cell_weak remains marginal: it sends its resume after 140 ms, has the answer after 290 to 340, and needs audio at about 330.

## Real processes

`auction.toml` at `cores32`, on a 32-vCPU AMD EPYC. Steal time is relative to the busy time. No run had a violation, and no pause caused a full handshake.

| Seed | State | Steal, % | Delay p50 / p95, ms | On the deadline, % | Impaired, % | Notice the crash, % | Status |
|---|---|---|---|---|---|---|---|
| 101 | First version | 85 | 431 / 593 | 79.6 | 9.58 | 14.6 | fail |
| 102 | With the audio first | 0 | 421 / 496 | 93.8 | 0.95 | 10.8 | pass |
| 201 | With copies for bundles | 32 | 435 / 471 | 97.0 | 0.63 | 31.1 | fail |
| 201 | Resume at once, reserve 35 ms | 7 | 436 / 474 | 96.9 | 0.61 | 7.2 | pass |
| 202 | The same | 1 | 414 / 475 | 97.4 | 0.46 | 3.8 | pass |
| 203 | The same | 0 | 432 / 474 | 97.4 | 0.53 | 15.8 | fail |
| 201 | The same code without a deadline | 0 | 912 / 1,008 | | 0.20 | 1.8 | |
| 203 | Reserve 42 ms, and the show registry | 0 | 435 / 476 | 92.6 | 0.55 | 21.6 | fail |
| 204 | The same | 0 | 426 / 462 | 93.2 | 0.55 | 19.7 | fail |
| 205 | The same | 0 | 433 / 469 | 93.8 | 0.45 | 3.6 | pass |
| 206 | The same | 0 | 429 / 466 | 93.0 | 0.48 | 6.9 | pass |

I expected a reserve of 42 ms to cover cell_weak. It showed no gain, and cost 4 points on the deadline, so the reserve is 35 ms.

A short deadline does not survive a machine whose processes stall for hundreds of milliseconds, as in the first row.

## The phase of the GOP

The share that noticed the crash depended on the seed, and the pause's share followed it. Both faults fall on whole seconds, so they have one phase in a GOP of 1 s.
With seed 204, the large show has keyframes 160 and 660 ms before the crash. Its viewers on cell_weak had their answers in time for a usual frame, but their audio ended about 50 ms early.

The cause was the publisher. It sent each layer at 20 Mbit/s, so 92 kB of keyframes waited in the queue of an 8 Mbit/s uplink, and the audio behind them.
Now all layers share one pacer at 1.1 times the measured capacity, the smallest first, and the audio passes them. `TestKeyframesDoNotHoldUpTheAudioOnAHostsUplink`:

| Longest wait of the audio, ms | 6 Mbit/s | 8 Mbit/s | 12 Mbit/s |
|---|---|---|---|
| 20 Mbit/s for each layer | 110 | 77 | 44 |
| A shared pacer | 29 | 23 | 12 |
| And bursts of 5 ms | 24 | 16 | 7 |

Only the first layer has transport-cc. My first version added the other layers' mean rate to its estimate, which then fell with each keyframe, also on a fast uplink.
Now the next tracked packet stands for their bytes.

| `auction.toml` at `cores32` | Notice the crash before, % | With the pacer and the [conditional resume](conditional-resume.md) | On cell_weak | Impaired, % | Steal, % |
|---|---|---|---|---|---|
| Seed 204 | 19.7; 14.8 | 5.3 | 4 of 60, from 41 of 78 | 0.45 | 4 |
| Seed 203 | 15.8; 21.6 | 10.2 | 16 of 69 | 0.44 | 6 |

These are the two seeds that had failed, and not new ones. The conditional resume alone changed nothing in `TestFaultsUnderADeadline` (4.5 and 5.0%), whose host has no queue.

## Clocks that step back

The origin took a backward step of up to 0.5 s for reordering, although it rejects B-frames. The capture times then trailed by that step for 15 s and more. It now re-anchors from 20 ms.

The SDK keeps the highest of eight clock samples, so it missed a backward step of the region's clock for a minute, and dropped cues as expired. A check's round trip bounds
its sample's delay, so one check now reveals the step, and the SDK sends one before it drops a cue.

## Shows without a deadline

Seed 201 at `cores32`. Commit 6d67d856 has the origin's correction, but none of the SDK's changes.

| | 6d67d856 | 334ecac2 |
|---|---|---|
| `experience.toml`: settled p50 / p95, ms | 322 / 1,462 | 322 / 1,510 |
| Impaired, % | 0.33 | 0.34 |
| Damaged audio of bystanders, ms per minute | 4.1 | 8.3 |
| `showtime.toml`: first frame p99, ms | 463 | 6,274 (fail) |

The failed run had 4.6% steal time, and its relays refused joins for lack of CPU. A later commit had 463 ms with 0.1% steal time. That failure is unexplained.

The damaged audio did not reproduce: a later run of that seed had 1.1 ms per minute, and the audio of all viewers is [no worse than at 909628e](conditional-resume.md#real-processes).
The figure rests on few events. That run's 1.8 s came from 23 of 1,031 bystanders, while the 5 s after the partition damaged 20 to 50 s of all viewers' audio, depending on the run.
Bystanders include viewers whose relay is fed by the partitioned one, so the trees of a run probably decide the figure. The earlier records are gone, so that is not proven.

## What stands in the way

- cell_edge nearly always notices a crash, which alone is the advisory limit of 5%. With seed 203, 11 viewers on cell_weak had their audio in time, and their video out of sync.
- cell_edge has 5% of the viewers and most of the impaired seconds. A burst of loss there needs 545 ms, so it is either late or impaired.
- A viewer gets 59 sends a second instead of 28. Audio could wait for the next video frame on a fast link, at the cost of 33 ms in a crash. That is not built.

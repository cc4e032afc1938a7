# Measuring what viewers see and hear

## Problem

`freeze_pct` counts only gaps over 200 ms. Slow motion, skips and sound were invisible, and no scenario had audio, so the
player was tuned to avoid gaps at any price. docs/metrics.md defines the metrics that replace it. This entry records the choices
that the definitions left open, and the figures of release 0.1.0 (b3634df) before playback and congestion control changed.

## Choices in the scorer

- It streams. A tap keeps impaired intervals, losses merged per second, and 8 bytes for each second watched. Any `window_s` is
  computed from those afterwards.
- It is told only which real audio played. Concealment is the device time between two spans, and a drop is the capture time
  between them, so a player cannot forget to report damage.
- Lip sync is taken when a frame appears. Taken continuously, every picture that stands for 90 ms would be out of sync, and the
  rule that allows a frame interval plus 150 ms would never apply.
- A second that is partly offline counts by its watched part. Leaving it out whole would hide the glitch after each short gap.
- A tap into a host's silence settles from the host's return. By the letter it would settle in 0 ms, with nothing on the screen.

## Two wrong models of the released SDK

The released SDK pushes audio packets, so its score depends on the model of the app's queue, and on when the generator polls it.
Both first guesses made the release look worse than it is. Each row is one run, and changes one thing.

| Model | experience.toml, seed 6: settled p50, impaired, out of sync | full-size.toml: settled p50, impaired, speed swings |
|---|---|---|
| A queue of 1 s | infinite, 63.2%, 47.7% | not run |
| A queue of 160 ms that drops | 2,069 ms, 23.4%, 0.4% | 3,618 ms, 39.9%, 38.7% |
| The same, polled at its own deadlines | 1,978 ms, 18.1%, 0.3% | 1,928 ms, 6.0%, 5.2% |

With the long queue, each catch-up at 1.5 times real time left the sound behind for good. A naive app does behave so, but the
baseline should be the best that an app could do with the release, so the queue drops.

A swing is 6 ms in 200 ms, and a valid run may lag by 20 ms. At a p99 lag of 13.8 ms, the generator's own timers gave Wi-Fi viewers
swings in 36% of their seconds. With the last model it is 0.2%, in a run whose lag was also lower (6.5 ms). The scorer must get the
times that the player chose, not those at which the generator got to it.

## The release's figures

The nodes are the released binary (`--liverelay`). The SDK is compiled into the generator, so the generator was built from 4aaeaaf,
which is b3634df with its packages moved, plus the commits 7b26e12, d9dd17e, 5783764, 1be866d, 7007ce7, add3934 and 0bfb76f. In that build only,
`sdkPlayer` polls the engine at each deadline that has passed before it passes the present time, which is the last model above.

The runs used a 32-core AMD EPYC virtual machine. Four `cores8` runs shared it, each pinned to 8 cores, and full-size.toml had all of it at `cores32`.
Pairs are two seeds. No run had a safety violation or probes.

| | experience, 6 / 7 | cellular, 7 / 8 | marketplace, 8 / 9 | full-size, 9 | untuned-commute | untuned-sports |
|---|---|---|---|---|---|---|
| Status | fail / fail | fail / fail | fail / **invalid** | fail | only advisory limits | only advisory limits |
| Generator lag p99, ms | 4.8 / 4.5 | 6.3 / 7.3 | 8.3 / 62.5 | 6.5 | 4.8 | 4.8 |
| Peak viewers | 1,143 / 1,165 | 1,166 / 1,189 | 622 / 584 | 5,662 | 780 | 517 |
| `first_frame_ms` p99 | 690 / 762 | 1,659 / 1,983 | 704 / 693 (to 55 s) | 694 | 2,174 | 776 |
| `settled_ms` p50 | 1,978 / 1,959 | 2,382 / 2,413 | 2,016 / 1,955 | 1,928 | 6,147 | 1,834 |
| `settled_ms` p95 | infinite | infinite | 6,684 / 7,520 | infinite | infinite | 6,214 |
| `impaired_seconds_pct` | 18.1 / 18.6 | 22.9 / 24.4 | 21.6 / 22.6 | 6.03 | 65.3 | 10.4 |
| `stall_ms_per_min` | 7,124 / 6,882 | 2,392 / 2,876 | 3,508 / 3,739 | 229 | 5,241 | 1,616 |
| `audio_damage_ms_per_min` | 8,001 / 7,695 | 1,040 / 1,029 | 1,891 / 1,547 | 86.9 | 3,172 | 2,164 |
| `video_kbps` | 1,775 / 1,784 | 1,714 / 1,710 | 1,660 / 1,665 | 2,001 | 987 | 2,777 |
| `live_delay_ms` p95 | 665 / 655 | 655 / 658 | 680 / 685 | 618 | 1,053 | 548 |
| `glitched_pct`, relay kill | 51.1 / 53.8 | | | 49.1 | 98.8 | |
| `glitched_pct`, network switch | 97.8 / 99.5 | 98.1 / 96.7 | 94.4 / 94.7 | 98.8 | 98.3 | 100 |
| `bottleneck_load_ratio` p95 | | 2.43 / 2.29 | 34.3 / 46.5 | | 1.57 | 1.13 |
| Viewers per core | 632 / 655 | 597 / 641 | 202 / 210 | 597 | 479 | 429 |

- **experience.** Before the partition, 7.0 / 7.7% of seconds are impaired. Over the run, `cell_edge` has 88 / 93%. Nobody leaves the isolated
  relay, so `stranded_pct` is 52 / 49%. A pause of 200 ms moves 33 / 30% of a relay's viewers.
- **cellular.** `wifi_venue` has 67 / 81% impaired seconds.
- **marketplace.** The parents offer the limited backbone 32 / 43 times its capacity at the median, and 99.9% or more of region 2's seconds are
  impaired meanwhile. Before the fault it is 16%. Damaged audio is the largest rule: the sellers lose 0.5% of 50 packets a second on their
  uplink, and if nothing repairs those, 22% of their viewers' seconds have one.

## The proxies between nodes

The UDP proxy had three goroutines and a socket per flow, and wrote every reply through one locked socket. Its lag was not measured.
It is now an address translator on the emulator's workers, which already batch their system calls and count lag and kernel drops. Each proxy thread is
checked against the limits by itself, because in a sum the viewers' packets would hide it.

That check at once made marketplace.toml invalid. When the limit ends, the released parents keep flooding for a few seconds, and all of that passes
one thread. Sending with UDP_SEGMENT cut the run's p99 lag from 75 to 8.3 ms at seed 8. Seed 9 floods harder and is still invalid, from the 5 s after the
fault alone. One relay's flows are not spread over threads, which is the remaining limit.

To isolate a relay, the proxies must know who opened a connection. UDP has a source address per node. TCP for gossip and RPC always comes from 127.0.0.1.
Binding the nodes' dialers would not work with the released binary, and firewall rules need root, so while a node is isolated the proxies look up its sockets in /proc.

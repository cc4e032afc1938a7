# Figures of earlier releases

The manual held these until routes, the registry and bundles had changed the code that they measure. They are baselines, and say nothing about later releases.
A figure without a release or a commit is from 97f287a, shortly before release 0.3.0 (a440b97). Release 0.2.0 is cc618db, and 0.1.0 is b3634df.
Each cell is the median of the valid runs of three, on a 32-vCPU AMD EPYC, unless its section says otherwise. **Bold** figures missed their goal.

## What viewers see and hear

These scenarios play video and audio at `cores8`, without probes. The first two have about 1,150 viewers at the peak, and each passed 3 of 3 runs.
A second is *impaired* if it has any [visible or audible defect](../docs/metrics.md#experience). Playback has *settled* at the start of its first 2 s without one.

`experience.toml` uses the links above, with network changes, a relay that pauses for 200 ms, a crash and an isolated relay.

| | 0.3.0 | Goal |
|---|---|---|
| Tap to settled playback p50, ms | **322** | 300 |
| The same, p95 | **1,440** | 1,000 |
| Impaired seconds before the relay is isolated, % | 0.28 | 1 |
| Impaired seconds in the whole run, % | 0.38 | |
| Viewers who notice their relay's crash, % | **4.3** | 3 |
| Viewers who notice their network switch, % | 23.9 | 30 |
| Viewers who reconnect during the pause, % | 7.0 | 10 |
| Damaged audio in the whole run, ms per minute | 39 | |
| Live delay p95, ms | 947 | 1,000 |

`cellular.toml` plays simulcast over links whose rate varies, with bursty loss, crowded cells and a relay whose uplink shrinks. No parameter is tuned to the other two
columns, which are one run each. `untuned-commute.toml` has a phone encoder with long GOPs, and 780 viewers on trains and over deep buffers. `untuned-sports.toml` has 50 frames a second,
500 viewers on home lines, policed plans and satellite links, and a host that reconnects.

| | cellular | Its goal | untuned-commute | untuned-sports |
|---|---|---|---|---|
| First frame p99, ms | 390 | 700 | 990 | 208 |
| Tap to settled playback p50, ms | 282 | | 592 | 162 |
| The same, p95 | 837 | 1,200 | 2,627 | 2,258 |
| Impaired seconds, % | **1.7** | 1.5 | 5.6 | 2.8 |
| Stalls, ms per minute | **535** | 300 | | |
| Damaged audio, ms per minute | **221** | 150 | 684 | 1,531 |
| Video, kbit/s | 1,732 | 1,650 | 928 | 2,663 |
| Load offered to a bottleneck over its capacity, p95 | **1.12** | 1.05 | 1.36 | 0.95 |
| Live delay p95, ms | 904 | 1,000 | 1,059 | 877 |

## First frame

`showtime.toml` at `cores32` offers 5,000 joins/s for 30 s to 8 relays. 97% of the joiners are probes, so the peak is about 5,600 viewers. Keyframes have 50 to 70 kB,
and there is no audio. [Scaling](#measured-size) has the same rate with audio and joiners who stay.

These times need a **prefetched pass**: the app's [backend](../docs/backend.md) fetches it and returns it with the token. The backend's call to the gateway counts in the time,
and the phone's call to the backend does not. Without a pass, a join takes a second round trip. Each release ran with its own load tool, and the earlier ones add a few milliseconds of their own delay.

| | Valid runs | Tap to first frame p50, ms | p99, ms |
|---|---|---|---|
| 0.3.0 | 5 of 6 | 110 | 457 |
| 0.1.0, which has no passes, alternating with three of those runs | 1 of 3 | 182 | 701 |
| 0.2.0 | 0 of 3 | | |
| 0.2.0 without passes, at 1,250 joins/s (`cores8`, `--gro --node-env GOMAXPROCS=2`) | 1 of 1 | 179 | 696 |
| Goal, with a pass | | 115 | 470 |

| By link, in one run | wifi | cell_good | cell_weak | cell_edge |
|---|---|---|---|---|
| p50, ms | 68 | 112 | 255 | 434 |
| p99, ms | 171 | 236 | 418 | 759 |

Recovery from a network change or outage took 439 ms at p95, against a goal of 500.
`scripts/showtime-variant.sh VARIANT > variant.toml` writes the variants `no-pass`, `wrong-address-10`, `wrong-address-20` and `simulcast`.

`join-storm.toml` at `cores32` aims 5,000 and then 10,000 joins/s at one of 3 relays, with 99% probes, no audio and a peak of 2,400 viewers.

| | Valid runs | First frame p50, ms | p99, ms | Unanswered attempts, % |
|---|---|---|---|---|
| 2bba845, two small changes before 97f287a | 3 of 3 | 214 | 929 | 0 |
| 0.2.0, alternating | 0 of 3 | | | |

`join-rate.toml` offers probes to a relay with one core and 100 viewers, without audio. The builds alternated three times, and each cell is from the one pair with under 2% steal time.
The goal of twice the rate of 0.2.0 is missed, and the rate still falls as the overload grows.

| Offered joins/s (`core1_joinsN`) | 1,500 | 3,000 | 4,000 |
|---|---|---|---|
| Completed by 0.3.0 | 1,478 | **1,452** | **1,277** |
| Completed by 0.2.0 | 1,109 | 1,071 | 824 |

## Faults

### A full relay crashes

In `crash-herd.toml` at `cores32`, a relay with 6,000 of the 7,600 viewers dies together with a store replica. There is no audio, and there are no probes.
The resumes saturate the test machine for a second or more, so the result depends on that machine. These runs alternated on one machine, with seeds 511 to 513. **On another, with 10 to 21% steal time, every run of both versions failed the limit of 2,000 ms.**

| | Commits ac8ea05 and 6e333f2 | 0.3.0 | Goal |
|---|---|---|---|
| Valid runs | 3 of 3 | 3 of 3 | |
| Runs that pass | 3 | 2 | |
| Viewers of that relay who notice, % | **24** | **41** | 5 |
| Time until video plays without a freeze, p99, ms | **1,288** | **1,488** | 1,000 |

### Relays slow down

These play video and audio at `cores8`. Each passed 3 of 3 runs. [Overload](#overload) has other CPU limits and other clients.

| Scenario | Faults | Peak viewers | Probes |
|---|---|---|---|
| `brownout.toml` | Every relay has 60% of its CPU time for 25 s | 893 | 90% |
| `sale-peak.toml` | At 200 joins/s, a relay and a store replica die, and then the fullest relay slows down | 888 | 95% |
| `gray-failures.toml` | Slow relays, a lossy link between relays and a lossy backbone, in two regions | 1,047 | 0% |

| Scenario | Metric | 0.3.0 | Goal |
|---|---|---|---|
| brownout | Impaired seconds during the fault, % | **12.0** | 10 |
| | The same for the show with simulcast | **6.4** | 3 |
| | Damaged audio during the fault, ms per minute | 163 | 300 |
| sale-peak | First frame p99 during the faults, ms | **581** | 550 |
| | Viewers who notice their relay's crash, % | 1.2 | 5 |
| | Impaired seconds, % | **1.5** | 1 |
| gray-failures | First frame p99, ms | **1,029** | 600 |
| | Impaired seconds in the region with most faults, % | **1.38** | 1 |

`split-ownership.toml` passes at `cores8`, with two runs pooled. Its `stale_send_ms` p99 was **13 s**,
against a goal of 200 ms. That metric also counts a viewer who declines a resume and keeps playing from its old relay.

## What a show costs

**Egress is 1.0 GB per viewer-hour** for 2 Mbit/s of video with audio, before IP and UDP headers. That is 1.03 to 1.06 times the stream, as measured for undisturbed SDK viewers
on the links above, with repairs and parity. 100,000 viewers need about 220 Gbit/s.

**CPU time** depends on how many viewers of a relay share a show. *Viewers per core* counts the relays and origins, but not the stores, gateways and ingest servers.
*Cores per 100,000 viewers* is extrapolated from it, at 100% use. Divide it by 0.65 for [headroom](../docs/overload.md#monitoring).

`steady.toml` has 1,500 viewers of one show on one relay, without audio or joins. The builds alternated three times at `cores8`, and those rows are from the one pair with under 1% steal time.

| | Cores per 100,000 viewers | Viewers per core | With 0.2.0 | Goal |
|---|---|---|---|---|
| `steady.toml` | 65 | 1,540 | 1,352 | 1,500 |
| The same with `--gro`, which stands in for a network card's offload | 42 | **2,381** | 1,894 | 1.4 times 0.2.0 |
| The same with `--client whep` instead | 92 | 1,087 | 1,001 | |
| `experience.toml`: 2 shows on 4 relays, with audio and faults | 90 | 1,115 | | |

The load tool's WHEP player, which is a model of a browser, had 1.0% impaired seconds in that run, against 0.02% with the SDK.

## Browsers

```sh
ffmpeg -f lavfi -i testsrc2=s=1280x720:r=30:d=10 -c:v libx264 -profile:v baseline -preset veryfast -qp 35 \
  -x264-params keyint=60:scenecut=0:ipratio=28 show.h264
bin/liverelay-load browser scenarios/showtime.toml --parallel 3 --trials 300 --seed 2 --measure join-prepared \
  --video show.h264 --audio internal/media/source/clip/demo.ogg
bin/liverelay-load browser scenarios/showtime.toml --parallel 6 --trials 18 --measure crash,drain,network-change
```

Headless Chromium 156 plays with a pass, over the scenario's links, from relays without other viewers. Each row is one run. The first is of 0.3.0, on 8 busy cores, and the rest of this section is of release 0.2.0, on 32.
The joins play 2 Mbit/s with keyframes of 55 to 60 kB. The faults play the demo clip: 1 Mbit/s with keyframes of 17 to 29 kB.

| ms | p50 | p90 | p99 | Maximum |
|---|---|---|---|---|
| Tap to the first frame on screen | 224 | 494 | 897 | 1,126 |
| Longest freeze after a relay crash | 552 | 749 | | 934 |
| Longest freeze while a relay drains | 116 | 184 | | 234 |
| Longest freeze after a notified network change | 150 | 381 | | 1,937 |

A stock WHEP player has no pass. In one run each of `showtime.toml --scale cores8 --shrink 8 --client whep`, its first frame takes 436 ms at p50 and
2,378 ms at p99 over TCP, and 375 and 1,829 ms with `--http3`. `unanswered_pct` is 0.119 over TCP, which fails its limit of 0.1, and 0 with HTTP/3.

## Ticket store, with release 0.1.0

Three replicas and the client in one process on 8 vCPUs, with fsync. Each cell is the worst of at least three runs. [Ticket store](../docs/ticket-store.md#benchmarks) has the command.
The peers have no such store, so the comparison is with the same store on Raft.

| | liverelay 0.1.0 | On Raft | Goal |
|---|---|---|---|
| Million durable redemptions/s | 1.10 | 0.85 | 0.1 |
| Last answer to 6,000 at once with one replica dead, ms | 13 | 180 | 100 |
| The same with one replica slow | 30 | 178 | 100 |
| Catch-up of 400,000 sessions, s | 0.21 | 0.39 | 5 |

## Measured size

**The target of 400,000 viewers on 1,500 relays passes,** with every required and advisory limit and a clean audit. That is one valid run of four in this release. The other
three also met every required limit, but each was `invalid` because of one of its 256 test hosts. The [journal](full-size.md) lists every run.

In `full-size.toml`, 150,000 viewers of 2 Mbit/s shows with audio join within 30 s, with passes, and stay. `fleet.toml` leaves all placement to the system, on a stream of
72 kbit/s, so it gives no latency or cost. In both, 40 relays and a store replica die. The runs used
[several hosts](../docs/load-testing.md#several-hosts): VMs with 6 or 8 AMD EPYC cores, whose speeds differ by up to a factor of 2. Up to six hosts that had lagged under steal time got no viewers.

```sh
liverelay-load run scenarios/full-size.toml --scale real --gro --background-viewers --remote-share 0.003 ...
liverelay-load run scenarios/full-size.toml --scale region --gro --remote-share 0.003 ...
liverelay-load run scenarios/fleet.toml --scale region --remote-share 1 --workers 3 ...
```

| Measured, one passing run each | full-size at `real` | full-size at `region` | fleet at `region` | Limit |
|---|---|---|---|---|
| Commit | 97f287a | 97f287a | de8c9e6 | |
| Valid runs | 1 of 4 | 1 of 1 | 1 of 2 | |
| Viewers at the peak | 402,181 | 160,183 | 80,126 | |
| Of these, background viewers | 69% | 0 | 0 | |
| Relays | 1,500 | 400 | 400 | |
| Regions | 10 | 1 | 1 | |
| Cores of all hosts | 2,048 | 1,040 | 1,224 | |
| Mean cores of the relays (goal at `real`: 220) | **267** | 94 | | |
| Mean cores of the gateways and stores | 12 | 7 | | |
| Mean cores of the generator | 400 | 195 | | |
| First frame p50, ms | 107 | 109 | | |
| First frame p99, ms | 452 | 460 | | 1,500 |
| Settled p95, ms | 1,400 | 1,380 | | 2,500 |
| Impaired seconds | 0.35% | 0.21% | 0.06% | 2.5% |
| Viewers hit by the crash who noticed it | 2.8% | 1.6% | 2.3% | |
| Most round trips of a resume | 1 | 1 | 1 | 1 |
| Unanswered attempts | 0.002% | 0.001% | 0.0006% | 0.1% |
| Joins that were redirected | | | 0.05% | 10% |
| Fullest relay over the mean (goal 1.25) | | | **1.41** | |
| Audited packets, without a violation | 11.7 billion | 3.4 billion | 0.2 billion | |
| Widest bound on the clocks in that audit, ms | 41 | 6 | | |

![Viewers, impaired viewers and resumes per second, in the full-size run at real and the fleet run](full-size.svg)

The full-size set-up leaves these things out:

- **Most viewers' playback at `real`.** [Background viewers](../docs/load-testing.md#background-viewers) join and are audited, but then only acknowledge packets. They make fewer resumes than full viewers.
  20 events hit one, beside 52,000 that were scored.
- **Network cards.** Nearly all viewers receive over loopback with `UDP_GRO`, so these runs overstate the viewers per core.
- **Placement.** The generator picks the relay of all but 0.3% of the viewers. Only 3% of a dead relay's viewers may resume on another host.
- **A single ingest relay and gateway.** Each host has a gateway, and the shows are divided among 75 ingest relays.
- **Bad requests and thousands of shows.** The scenario sends no request that tests P5, and has 100 shows.

## Failure scenarios

The results are no newer than release 0.1.0, from one run each on one 32-core VM, and every audit is clean. `regions.toml` (100 relays, 2,400 viewers),
`operations.toml` (8 relays, 3,500 viewers) and `large-region.toml` (150 relays, 3,400 viewers) pass. Times are [`recovery_ms`](../docs/metrics.md).

| Failure or operation | Scenario | Result |
|---|---|---|
| A ticket is presented in another region | `regions.toml` | Never accepted. |
| A region's root dies | `regions.toml` | No freeze and no reconnect in its subtree. |
| Every gateway of the hosts' region dies | `regions.toml` | No freeze. SDK viewers still join. |
| The link between two regions is cut | `regions.toml` | At most 1,254 ms. |
| The origin dies, without the 1 s in which its host notices | `regions.toml` | p95 833 ms. |
| The origin dies, with a standby feed | `regions.toml` | At most 1,677 ms. |
| A whole region dies | `regions.toml` | Its viewers join other regions. [Benchmarks](../docs/benchmarks.md) has the current times. |
| A show grows from nobody to 3,000 viewers in 30 s | `large-region.toml` | 5.2% of joins redirected, none twice. First frame p99 338 ms. |
| A parent dies | `large-region.toml` | No freeze and no reconnect in its subtree. |
| A tenth of the relays die at once | `large-region.toml` | No freeze and no full handshake. |
| The keys rotate through all phases | `operations.toml` | No freeze and no full handshake. |
| Relays are added, then drained | `operations.toml` | The same. |
| A store replica is replaced | `operations.toml` | The same. |
| Every node restarts in turn | `operations.toml` | No full handshake, and recovery of at most 32 ms, with hosts on loopback that reconnect at once. |

**The load goal of 1.25 is missed at 22 viewers per relay:** the fullest relay had 2.22 times the mean. Any relay may hold 12 viewers
more than the mean, and a show's first relays 32 more. The scale `cores32_dense` has 110 viewers per relay, and gave 1.18 in a run that generator lag made invalid.

## Control plane

| Measured with release 0.1.0, per relay | 10 relays | 50 | 150 |
|---|---|---|---|
| Gossip when idle, kB/s | 0.4 | 0.2 | 2.2 |
| Gossip with one join a second, kB/s | 2.7 | 8.7 | 24 |
| Share of a core, idle and with one show | 1.9%, 6.8% | 2.1%, 6.8% | 2.5%, 6.0% |
| False failure detections, with 4 busy threads per core | 0 | 0 | 0 |
| Time until all relays have removed a dead one | 5.8 s | 8.8 s | 10.8 s |

## Overload

In `brownout.toml` at `cores8`, two relays serve about 850 viewers with audio. 60% watch a show with simulcast, and the rest one with a single rendition. 15 more join
each second, and 90% of those leave at their first frame. From second 10 to 35, each relay gets only a share of the CPU time that it used before. All figures
are for those 25 s unless a row says otherwise. [Benchmarks](results.md#commit-97f287a) has the command, the machine and the commits.

![Unimpaired seconds and undamaged sound against the CPU time available. Release 0.2.0 collapses from 80%. Release 0.3.0 degrades gradually, and keeps the sound at 30%.](overload.svg)

| CPU time available | 120% | 100% | 80% | 60% | 45% | 30% |
|---|---|---|---|---|---|---|
| Unimpaired viewer-seconds in 0.3.0, % | 99.6 | 98.7 | 85.4 | 82.9 | 79.3 | 50.9 |
| With 0.2.0 | 99.9 | 99.8 | 51.0 | 6.6 | 3.8 | 3.5 |
| Watch time with undamaged sound in 0.3.0, % | 99.9 | 99.9 | 99.8 | 99.8 | 99.7 | 99.3 |
| With 0.2.0 | 99.9 | 99.9 | 93.4 | 56.5 | 23.7 | 14.2 |
| Cores that each relay of 0.3.0 used | 0.35 | 0.30 | 0.27 | 0.16 | 0.17 | 0.10 |

Each point is one valid run of the file, cut to 35 s, with that `use_factor`. The last two of 0.3.0 are medians of three. No run of 0.3.0 left an attempt unanswered. Each release ran with its own SDK and
load tool, on separate machines. One defect [impairs](../docs/metrics.md#experience) a whole second, and so does suspended video. Sound is counted by the millisecond, from `audio_damage_ms_per_min`.

Runs at one share differ by up to 20 points. The quota follows the host's speed, and a relay's fixed costs follow it less: at 30% on a faster host, 0.06 cores left 34% unimpaired.
In a mild overload, a relay can restore and lower renditions repeatedly, which caused much of the impairment at 80%.

### Other clients

Relays of 0.3.0 at 60% of their CPU time, and at 120% from second 35. The first column is a median.

| | SDK of 0.3.0 | The same, 5,500 viewers (`cores32`) | SDK of 0.2.0 | WHEP |
|---|---|---|---|---|
| Valid runs | 3 of 3 | 1 of 2 | 1 of 1 | 1 of 1 |
| Status | pass | **fail** | **fail** | **fail** |
| Impaired seconds before the fault, % | 0.2 | 0.2 | 0.2 | 6.6 |
| During the fault | 12.0 | 28.7 | 14.5 | 46.6 |
| During the fault, with simulcast | 6.4 | 9.4 | 5.4 | 37.4 |
| From 7 s after the fault | 0.4 | 14.8 | 9.0 | 4.9 |
| Damaged audio, ms per minute | 163 | 154 | 554 | 940 |
| Video, kbit/s | 982 | 672 | 912 | 821 |
| Unanswered attempts in the whole run, % | 0 | 0.01 | 0 | 0.09 |
| Joiners of the simulcast show who are admitted, % | 100 | 100 | 100 | 100 |

The goals are 10% impaired seconds, 3% with simulcast, and 300 ms of damaged audio.

**At `cores32`, the relays did not return to normal under the later quota of 120%.** They used 92 to 94% of it, and kept restoring and degrading viewers. The limit there is 3% impaired.

The SDK of 0.2.0 moves without asking the target for spare capacity. In its run, both relays stayed near their quota after second 35, and viewers kept moving: 1.2 resumes per viewer-minute, against a limit of 0.5.
It passed its three previous runs. The WHEP column comes from the load tool's [model of a browser](../docs/load-testing.md). No browser was measured under overload.

## A full backbone

These are runs of release 0.2.0 with `liverelay-load run scenarios/marketplace.toml` on a 32-core AMD EPYC virtual machine. At `cores8`, four runs shared it, each pinned to 8 cores,
with seeds 8, 9 and 10. `cores32` ran with seeds 8 and 10. For 15 s, one region's backbone carries only 80% of one copy of its shows.

| | `cores8` | `cores32` |
|---|---|---|
| Status | pass | pass |
| [Impaired seconds](../docs/metrics.md#experience) of the two largest shows behind the full backbone, % | 1.1, 1.2, 0.5 | 0.3, 0.5 |
| The same for all other shows, % | 22, 21, 15 | 17, 14 |
| Load offered to that backbone over its capacity, median | 0.88, 0.95, 0.92 | 0.89, 0.95 |

[Benchmarks](../docs/benchmarks.md) has the viewers per core.

## Lossy uplinks

These figures are for ffmpeg 9.0.2 at
2 Mbit/s with its default GOP of 250 frames, a 50 ms round trip with random loss in each direction, and Chromium as the viewer.
They are from release 0.2.0: the range of three runs of 45 s on a 32-core AMD EPYC.

| Loss | Frames decoded, of about 1,350 | Freezes | Chromium's video buffer | Concealed audio |
|---|---|---|---|---|
| 0% | 1,348 to 1,350 | 0 | 40 to 59 ms | 0% |
| 0.5% | 1,348 to 1,349 | 0 | 52 to 78 ms | 0.2% |
| 2% | 1,349 to 1,350 | 0 | 97 to 120 ms | 1.6 to 1.9% |
| 5% | 1,350 to 1,351 | 0 | 125 to 158 ms | 4.2 to 4.8% |

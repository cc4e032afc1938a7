# The cost of a resume

[cost-floor](cost-floor.md) has the latest figures against 0.3.1, and their profile. Those below are of their time.

## Problem
In a herd, a resume cost a relay of 0.2.0 about 1.0 ms without its media: 66 µs of X25519, 358 for the rest of the handshake, 286 of gossip, 216 of garbage
collection and 80 in the store client. It allocated over 100 kB. The goal was 0.3 ms.

The handshake explained only 46 kB. memberlist allocates 64 kB for each datagram that it receives, and a resume caused up to four at once, and more with each repeated report.

## Changes
| `BenchmarkResume`, inside the shard, each row added to the one before | kB allocated |
|---|---|
| Before | 46 |
| HMAC and HKDF without allocation | 22 |
| DTLS keys stay expanded during an exchange, and responses share a buffer | 18 |

- **Bundles.** Messages about sessions to one member share a datagram for up to 50 ms. The first after a quiet interval leaves at once, so a lone resume stops its
  earlier epoch as soon as before. Repeated reports fall on whole seconds. Members of 0.2.0 still get single messages.
- **Copies.** The SDK sends 3 to 8 copies of a resume. Only the first now opens the ticket and derives keys.

We left the store client alone: it already batches under load, and any further wait would delay the resume.

## In a herd
The goal was 0.65 times the CPU time of 0.3.1 for a resume with its backlog. **It is missed: we measured 0.9 to 1.1 times.** The figure is the surviving relays' samples in the 4 s after a crash,
less those of the next 4 s, for each of 300 or 600 viewers with audio and `--gro`. A drift of 10% in the machine's speed moves it by a quarter.

| µs per resume | 0.3.1 | This release | Ratio of the means |
|---|---|---|---|
| EPYC, [batched handshakes](join-cost.md#handshakes-in-batches) without bundles, two herds in each of three alternating rounds | 1,690, 1,584; 1,166, 1,501; 1,033, 1,111 | 1,666, 1,722; 1,025, 1,163; 786, 925 | 0.90 |
| Xeon, with bundles, side by side on 4 cores at up to 24% steal time, five of the eight runs `invalid` | 1,366; 1,328; 1,380; 1,975 | 1,602; 1,751; 1,425; 1,913 | 1.11 |

| Means of the last row | 0.3.1 | This release |
|---|---|---|
| X25519 | 100 | 53 |
| The rest of the handshake, probes, checks and tickets | 301 | 221 |
| Allocation | 107 | 93 |
| Store and gossip | 67 | 108 |
| Receiving, wake-ups and interrupts | 246 | 273 |
| Sending, encryption, parity, pacing, feedback and timers | 685 | 963 |

The handshake fell by a third, but it is only a sixth of a resume. The rest is a backlog of about 120 datagrams, and about 48 more sends than in steady playback while the viewer's buffer is low.
Bundles made the steady seconds cheaper, which raises this difference; the whole 11 s took 0.84 to 0.89 times the CPU time. A further gain needs fewer sends in those seconds, on a path whose capacity is not yet known.

Before bundles, one run each at `cores32` had 8.3% of a dead relay's viewers notice in `crash-herd.toml` (goal 10%), and 2.7% in `surge-zone.toml` (goal 2.5%).

## Fewer sends
A trace of 197 resumes had 80 sends each in the first 4 s, and 45 in the next 4 s. About 20 of the 36 extra sends fall in the first half second: 5 or 6 control messages, 5 or 6 bursts until
the path is validated, 3 to 5 for the rest of the backlog, a probe and some audio. On `wifi` and `cell_good` a viewer had its longest pause after about 300 ms, so bundles cannot start earlier there.
Most other extra sends go to the quarter of the viewers on `cell_weak` and `cell_edge`, whose links need seconds for the backlog.

The gains are sends per viewer in `sweep crash --show audio`, which counts about 12 s around the crash. The longest pause was then 160 ms.

| Option | Gain | Result |
|---|---|---|
| **A bundle's short last shard follows its parity** | 332 to 304 on `cell_weak`. A bundle with parity took two sends. | Chosen. 4.0% noticed against 3.5, of 600. The viewer now restores that shard from parity even without a loss. |
| A bundle's last burst may be a third longer | 193 to 189 on all links | It overflowed a buffer of 20 kB, and `TestLateTimersDoNotLowerTheCapacityEstimate` failed. |
| Audio waits for the next burst of a bundle | 193 to 189 | The gaps grow: 6.5% resumed for a relay's pause, against 5.8. |
| The same for chunks | 732 to 541 on `cell_edge` | 74% froze against 67, of 200. |
| A nearly full window releases at least 8 packets | 205 to 204, with a pause of 112 ms | Too little. |
| A continuation with at least 8 Mbit/s starts with bursts of 28 packets | 193 to 189 | After a switch, that rate describes the old path. One seed of `TestContinuationLosesNoFrame` lost a frame. |

All but the fourth together saved 22 of 185 sends around a switch of networks. The rejected ones are in `experiments/resume-sends/fewer-sends.patch`.

**Huge pages** cost 99 µs per resume and 6 to 11 µs per join in the profiles, and paused threads during the herd. A collapse now waits while new sessions take over a tenth of the CPU time, or the memory grows by over an eighth in an interval.
It stops between two ranges when either begins. That moves the work to a later, steady interval and does not remove it.

With both changes, three alternating herds of 600 on 4 cores of a busy Xeon cost 984, 799 and 777 µs per resume, against 821, 318 and 1,064 for 0.3.1. The second pair is `invalid`, and the first new run had 12% steal time.
That shows no gain, and **the goal is still missed.** The survivors' whole CPU time in the 4 s from the crash was 0.89, 0.96 and 0.85 times that of 0.3.1.

**What stands in the way.** Even without any extra send, a resume would keep its 120 datagrams of backlog, its handshake, its checks and tickets, the store and gossip. No option above removes more than a tenth
of the sends without a cost on some link. The figure is also a difference from steady playback, which bundles made cheaper.

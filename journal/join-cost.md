# The cost of a join

[cost-floor](cost-floor.md) has the latest figures against 0.3.1, and their profile. Those below are of their time.

## Problem
A core does about 4,500 handshakes a second in the benchmark, and about 1,650 joins a second in a real relay. This entry accounts for the
distance from the public-key roofline to the first figure, and from the first to the second.

Times are from a busy 8-core AMD EPYC virtual machine, three alternating runs. Trust the shares more than the times.

## Roofline
```sh
go test ./internal/relay -run '^$' -bench 'Join|Resume|Refusal|Roofline' -cpu 1   # -cpuprofile cpu.pprof
```

| Operation alone, with the relay's libraries | µs | Needed by |
|---|---|---|
| X25519 key generation | 21, 21, 20 | Join, resume |
| X25519 exchange | 32, 33, 31 | Join, resume |
| ECDSA P-256 signature | 29, 28, 27 | Join |
| Ed25519 verification of the token | 71, 55, 53 | Join |
| SHA-1 of a 420-byte request | 0.37, 0.36, 0.35 | Refusal |

| Without system calls or media | Roofline, µs | Measured, µs | Share of the roofline's rate |
|---|---|---|---|
| Join, with tickets and a leave | 153, 137, 130 | 311, 240, 226 | 49–58% |
| Resume, with new tickets | 53, 54, 51 | 143, 106, 110 | 37–51% |
| Refusal | 0.37, 0.36, 0.35 | 5.8, 4.6, 5.1 | 7–8% |

## From the roofline to the benchmark
One profile of 8 s each, counting only the samples inside the shard.

| Work | Join | Resume | Refusal |
|---|---|---|---|
| X25519 | 25% | 53% | |
| ECDSA | 13% | | |
| Ed25519 | 30% | | |
| DTLS key schedule and records | 12% | 24% | |
| STUN integrity and encoding | 6% | 5% | 73% |
| The token's JSON and claims | 5% | | |
| SRTP and sender set-up | 2% | 5% | |
| Tickets and derived keys | 2% | 5% | |
| Admission, alternates, tables and timers | 4% | 8% | 27% |
| Allocation, included above | 10% | 12% | 25% |

Public-key work is 68% of a join's profile but at most 58% by the roofline, so the same calls are slower between other work than in a loop.

## From the benchmark to a relay
```sh
bin/liverelay-load run scenarios/join-rate.toml --scale core1_joins1000 --shrink 2 --cpu-profile --output-dir out
go tool pprof -top -cum out/run-1/cluster/relay-1/cpu.pprof
```

Three runs of 7,500 joins in 15 s beside 50 steady viewers, with all processes on two cores. The profiles hold 0.73 to 0.88 ms per join,
those viewers included; a saturated core needs 0.61 ms. Generator lag of 23 to 44 ms made all three runs invalid for latency.

| Share | Work |
|---|---|
| 27–29% | Public-key operations |
| 19–21% | The rest of the handshake, with the copies of each request |
| 30–31% | `sendmmsg` at 7.8 packets per send: the keyframe, its parity and the next frames |
| 4–5% | Encrypting those packets |
| 7–8% | Pacing, packet records and feedback |
| 4–8% | Receiving and waiting |
| 2–3% | Garbage collection |
| 1–2% | Timers, gossip and the store client |

So half of a join is its handshake, and most of the other half is sending about 90 packets. [send-path](send-path.md) found no cheaper
way to send them.

## A join with a pass
In 0.2.0 a core served about 1,100 joins a second, against 1,400 in 0.1.0. The goal was twice 0.2.0. We reached 1.35 times.

### Roofline
A profile of `core1_joins1000` on a quiet 32-vCPU EPYC, after the changes to packets and tokens below and before those to allocation:

| µs per join | Measured | Least with this protocol and these libraries |
|---|---|---|
| X25519 and the ECDSA signature | 131 | 98, each alone in a loop |
| `sendmmsg` over loopback, at 1.6 µs a datagram | 207 | 141: 52 packets of the keyframe, 2 replies, and 35 for the scenario's 100 steady viewers |
| Encryption | 19 | 13 |
| Receiving 15 datagrams | 22 | 6 |
| Key schedule, STUN, pacing, the token's JSON, allocation and garbage collection | 226 | |
| All | 605 | 258 |

0.2.0 needed 767 µs beside it. Twice its rate therefore leaves 125 µs for all of the last row, and for every parity packet, copy and frame after the keyframe.

### Packets
A viewer who leaves at its first frame got 111 datagrams: 52 of the keyframe, 16 of parity, 35 of later frames and audio, 6 replies and 2 others. It sent 14.
In virtual time, with 40 taps per link of `showtime.toml` for the counts, 200 for the first frame and 80 for settling:

| | Datagrams | Sends | First frame p50 / p99, ms | Settled p50 / p95, ms | p99 on `other-links` |
|---|---|---|---|---|---|
| Before | 111 | 17.9 | 103 / 444 | 230 / 620 | 428 |
| Cancel the unsent parity when the path is validated | 110 | 17.6 | 103 / 444 | 220 / 600 | 428 |
| **Also hold the later frames on a short path until the keyframe is confirmed** | 94 | 15.6 | Unchanged in 80 taps | 230 / 600 | |
| Also send 6% parity at once, and the rest after 70 ms | 88 | 13.8 | Unchanged in 80 taps | 230 / 620 | 626, without the hold |

We expected the first change to save 7 packets, but the backlog took their place in the congestion window. It made settling 10 to 30 ms faster instead, which pays for the
hold. The last row is slower behind shallow buffers, and is in `experiments/first-flight/late-parity.patch`. The remaining 23 packets of later frames are what a viewer who stays plays first.

### Each change
Relay CPU seconds for 15,000 joins, with the four builds side by side, three times:

| Build | CPU seconds |
|---|---|
| All changes | 10.8, 12.8, 11.4 |
| The relay verifies the token's signature again | 12.4, 13.9, 12.9 |
| Without the hold | 11.0, 13.2, 12.2 |
| Without a heap ballast of 16 MiB | 10.7, 12.4, 11.1 |

The ballast gained nothing, in the gateway either, and was removed. A join allocated 77 kB in a relay. `BenchmarkPassJoin` allocates 40 kB with the allocation-free HMAC,
and 27 kB with DTLS keys that stay expanded during an exchange and one buffer for responses. Those were not timed by themselves.

Skipping the signature is safe because a session keeps only the token's `jti`, `sub`, `iat` and hash. The pass states the first three, with the show and an expiry no later than
the token's, and its secret signs the ClientHello. As for browsers, a removed signing key now stops a pass's holder only when the pass expires. A revocation acts at once.

| Joins a second on one core, three alternating runs | 1,500 offered | 2,000 | 3,000 |
|---|---|---|---|
| 0.2.0 | 1,108; 1,092; 966 | 984; 1,096; 1,131 | 1,240; 1,008; 1,149 |
| With these changes and the wake grid | 1,470; 1,174; 1,482 | 1,454; 1,210; 1,497 | 1,473; 897; 1,371 |

The second new run had 33% steal time at 1,500 and 2,000. Its 897 had none, and is unexplained.

## A second attempt
The goal was 1.5 times the joins per core of 0.3.1. **We reached 1.0.** Side by side on the same cores, at 400 joins a second, a relay used 6.40, 7.35 and 7.00 CPU-seconds against 6.29, 7.18 and 6.97.
The gateway used 10% more than that of 0.3.1 each time, which we did not explain. Saturation was not measured.

| Change, in three runs beside its baseline on one core | Less time, % | Less allocation |
|---|---|---|
| The relay decodes only the token's payload (`BenchmarkPassJoin`) | 8.5, 1.1, 1.8 | 2 kB, 50 objects |
| DTLS records use the AES-GCM of SRTP (the same) | 1.1, 0.6, 3.6 | 6 kB, 8 objects |
| The gateway looks up its key's fingerprint (`BenchmarkPassRequest`, with its client) | 1.3, 1.9, 2.2 | 0.6 kB, 16 objects |

What stands in the way, as shares of the relays' samples in a shortened showtime before these changes, with its steady viewers:

| Share, % | Work | Why it stays |
|---|---|---|
| 27 | `sendmmsg` | A join still takes 14 sends. Most carry paced media, and fewer would mean longer bursts into shallow buffers. Not tried. |
| 10 | X25519 and the signature | The relay must authenticate itself. |
| 8 | Encrypting media | |
| 4 | Allocation | |
| 1.5 | Parsing the token | The pass would have to carry the token's hash, but its 81 bytes are full, and released players put them into a ufrag. |

In the gateway, the token's signature is 26%, system calls 16%, the token's JSON 7%, and the choice of relays and the response's JSON 4% each. The SDK was not changed: verifying the server flight is 9% of the generator.

## Handshakes in batches
The goal was again 1.5 times the joins per core of 0.3.1, at saturation. **We reached 1.3 to 1.4 times on a processor with AVX-512 IFMA, and 1.0 to 1.25 on one without.**

The load is `join-rate.toml` with 10 steady viewers and `--gro`. All builds have `CGO_ENABLED=0`. One build's cost drifted by 20% between rounds, so only a round's ratios count.
"Side by side" puts the relays of two clusters on one core of a 2.8 GHz Xeon with IFMA. The other machine is a 32-vCPU EPYC with only AVX2, whose relay shares a physical core with the generator.

| Three rounds, before [bundles](bundles.md) unless stated | 0.3.1 | With the changes | Ratio |
|---|---|---|---|
| Xeon, side by side at 850 joins/s each, µs per join | 573, 643, 541 | 478, 519, 440 | 1.20, 1.24, 1.23 |
| The same with bundles, at 700 joins/s | 665, 687, 718 | 545, 561, 583 | 1.22, 1.22, 1.23 |
| Xeon, side by side at 1,250 offered each, joins/s of half a core | 728, 897, 816 | 951, 1,221, 1,166 | 1.31, 1.36, 1.43 |
| EPYC, alternating at 3,000 offered, joins/s, with only the first two changes below | 1,917, 1,981, 2,041 | 2,372, 2,365, 2,297 | 1.24, 1.19, 1.13 |
| EPYC, alternating at 3,200 offered, joins/s, with all changes and up to 8 handshakes in a step | 1,898, 1,952, 2,472 | 2,356, 2,271, 2,562 | 1.24, 1.16, 1.04 |
| The same runs with 4 in a step, as shipped, but under `perf`, which slows a relay by an unmeasured amount | | 1,941, 2,036, 2,319 | 1.02, 1.04, 0.94 |

The third row's runs are `invalid` for the generator's lag. In two of them, the new relay's 10 steady viewers had 20 and 24% impaired seconds, against at most 1%; in the valid EPYC runs they had at most 2%.
At 1,350 offered and with bundles, the generator collapsed, and the ratios were 1.11, 1.03 and 1.20. Below saturation, the first frame's p50 and p99 were 110 and 453 ms, against 111 and 458.

**The impaired seconds came from the generator.** We suspected the batches, huge pages and bundles. But those seconds had no freeze, only wrong speeds, and a lagging generator records its own late callbacks as such.
The faster relay admits more joins, so its generator lags more. With one cluster at a time, and a busy loop that takes half of the relay's core:

| 1,300 joins/s offered, 10 steady viewers | Joins/s | Generator's p99 lag, ms | Impaired seconds, % |
|---|---|---|---|
| Side by side at 1,250, as above: 0.3.1, and this release | 656, 932 | 39, 75 | 1.1, 20.6 |
| Alone: this release, 0.3.1, this release | 1,019, 688, 971 | 4, 2, 3.5 | 0, 0, 0 |
| The same later, with pauses of up to 112 ms, three alternating rounds: 0.3.1 | 746, 689, 652 | Under 20 | 0, 0, 0 |
| This release in those rounds: **1.34, 1.42 and 1.44 times** | 1,002, 975, 939 | Under 20 | 0, 0, 0 |
| Alone with a tenth of the core: this release, 0.3.1 | 73, 67 | 2, 2 | 7.9, 10.0 |

With a whole core and 2,300 offered, the three other cores did not suffice for the generator, and all six runs were `invalid`. This release then did worse: 1,604, 882 and 1,552 joins/s against 1,695, 1,264 and 1,661,
with 20 to 29% impaired against 0 to 9. We take that for the same effect, but have no valid run at that rate.

`TestFleetPlaysThroughJoinFlood` checks the same in virtual time, where half of the taps are served and no second was impaired in 30 runs.

### Where the time goes
`perf` samples with the kernel's, in µs per join on the Xeon at 1,400 joins/s, where a batch has about 3 handshakes. The first column is from 600 joins/s, so its fixed costs weigh more: in the round of the second, 0.3.1 took 653 in all.
The floor is each operation alone in a loop, with full batches, or an estimate where it is marked.

| Work | Before | After | Floor | Why it stays |
|---|---|---|---|---|
| X25519 | 93 | 41 | 20 | Two multiplications. No handshake waits for a batch to fill. |
| The signature | 73 | 40 | 21 | The curve's table of 88 kB leaves the cache between batches. |
| The token's JSON | 28 | 0 | 0 | |
| Sending in the kernel, with loopback's delivery | 129 | 107 | About 70, for 8 sends | 12 sends and 101 kB. The pacing protects shallow buffers. |
| AES-GCM | 45 | 45 | About 35 | The same 101 kB |
| Pacing, packet records, timers, prefetching and feedback | 117 | 92 | About 30 | One poll for each send |
| Receiving 12.8 datagrams | 28 | 25 | About 15 | 2 joins, 5 of padding, 2 checks, about 2 reports and 2 leaves |
| Allocation and garbage collection | 60 | 28 | About 5 | Mostly the sender's and the connection's own state |
| Key schedule, STUN, pass, access checks, placement, Grant and session record | 183 | 168 | About 50 | No function has over 17, and most run two to four times slower than in a loop. |
| Wake-ups, gossip, links and huge pages | 47 | 23 | 0 | |
| All | 803 | 569 | About 250 | |

A join causes no store traffic until it asks for tickets, and no goroutine hand-off. `RegionTime` was not visible in the profile. Media is now almost half of a join,
so a free handshake would give about 2.4 times the rate of 0.3.1.

### Each change
| Change | Gain by itself |
|---|---|
| X25519 for up to 8 queued handshakes at once, with IFMA. Free lanes generate later keys. | 20 µs per handshake in a full batch and 57 alone, against 90 |
| The signature on `nistec` and `bigmod`, with a blinded variable-time inversion | 23 µs against 35 in a loop, and 664 bytes against 3,912 |
| DTLS records expand their keys on the stack | 4.6 kB less. Not timed by itself. |
| The pass holds 24 bits of the token's hash, so the relay parses no token | 28 µs in the profile |
| *These four together, side by side at 650 joins/s* | 14, 6 and 10% less CPU time |
| X25519 for 4 at once with AVX2 | 50 µs per handshake against 90 in a loop on the Xeon, but **only 74 against 84** in the EPYC relay's profile. We suspect the other thread of its core. |
| The finishing check gets one Grant, twice. The repeated flight ends a send of media, and a keyframe's last packets join the previous burst. | 12.1 sends against 13.5. Side by side, 1.4, 2.1 and 6.5% less CPU time. Simulated first frames changed by at most 1 ms at p50 and p99, on three sets of links. |
| A batch's signatures share one inversion | 21 µs against 22 in a loop. Side by side, 0.8 and 3.3% less and 5.9% more, which is noise. |

The X25519 ladders and the signature are [our own code](hand-written-cryptography.md), because we know no Go library that batches either. Tests compare both with the standard library, byte for byte.

### Rejected
| Option | Result or reason |
|---|---|
| Parity in bursts of 8 packets | One send less, and 4% more joins on average in three noisy rounds. The simulated first frame's p50 rose by up to 6 ms. |
| The first burst of parity has 4 packets, and the others 8 | The p99 on `other-links.toml` rose from 433 to 642 ms, and the bytes by 5%. |
| Precomputed ECDSA nonces | About 2 µs less than a full batch. A machine that is restored twice from one snapshot would repeat a nonce, and so reveal the region's key. |
| One signature for a Merkle tree of transcripts, or a signed short-lived key share | At most 20 to 35 µs. Neither is standard DTLS 1.3, and released SDKs would need today's path beside it. Not built. |
| One server key share for a whole batch | Half of X25519, but an ephemeral key would serve several connections. Not built. |
| A socket filter that drops padding during an overload | About 4% by the profile. The kernel would count it among the socket's drops, which operators watch. Not built. |

### Two regressions against 0.3.1
- **The gateway's 10% were the build.** The release has no cgo, and a plain `go build` has. With cgo the [timer slack](wake-grid.md) cannot be set. Side by side, 0.3.1 used 0.153, 0.157 and 0.162 cores,
  the later commit 0.151, 0.150 and 0.156, and the same commit with cgo 0.162, 0.168 and 0.176.
- **`join-overload.toml`** admitted 57.2% of the taps in one run, where 0.3.1 had 52.1% on another day. A shortened pair on one machine gave 46.5 against 38.3%. We did not find what had lowered it to 45%.

## Options not taken
These date from 0.1.0, and none was built then. Each bound is the work's whole share of one relay profile.

| Option | Gain at most | Why not |
|---|---|---|
| Cache verified tokens | 13% | A crowd of new viewers presents each token once |
| Reuse the X25519 share | 3% | It weakens forward secrecy |
| A JSON parser for tokens only | 2% | A second parser of untrusted input |
| STUN's HMAC on stack buffers | 2% | It is 68% of a refusal, but that already takes a quarter of its goal |
| Keep DTLS record keys expanded | 2% | 2.5 KB per viewer ([dtls13](dtls13.md)) |

## Wrong guess
We had written that a handshake's 0.22 ms is almost all public-key work, because it matched an earlier estimate of 0.23 ms. That estimate
had 115 µs for X25519, which takes 53 µs here. A roofline must be measured with the same library on the same machine.

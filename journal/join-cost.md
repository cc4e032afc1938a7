# The cost of a join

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

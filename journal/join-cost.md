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

## Options not taken
None was built. Each bound is the work's whole share of one relay profile.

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

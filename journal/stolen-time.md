# A join storm on a machine that loses its cores

## Problem
showtime at `cores32` has a first frame p99 of about 455 ms, but single runs had 892, 1,571 and 6,274 ms, and one at 30% steal time served 1,000 of 5,000 joins a second.
Three alternating runs suggested a regression since 0.3.1: 461, 1,571 and 892 ms at 4 to 5% steal time, against 459, 453 and 449 at 0 to 2%.

## It follows the steal time
One run each on one 32-vCPU machine, with profiles. 0.3.1 had 997 ms and 8,291 `handshake_queue` refusals at 11.7% steal time, and f284b235 had 455 ms and none at 5.4%.
Their generators' samples were 326 and 323 s, and the relays used 5.80 and 5.97 cores. No function differed by more than the runs do.

## Method
Real steal time cannot be chosen, so [`experiments/stolen-time`](../experiments/stolen-time/README.md) takes a share of every core, in random bursts of 8 ms on average. The load is showtime with 2,500 initial viewers and 16 s of joins.
It needs about 18 cores, so a share of 36% leaves almost none idle. The relays have niceness 10, and get what the generator leaves. **All these runs are `invalid`** for the generator's lag, and each row is one run.

## What the relays did wrong
| Finding | Evidence |
|---|---|
| A queue's delay was taken for its length | A shard gets 80 joins a second, so a pause of 200 ms queues 16, which take 10 ms. The shard refused all of them, because the oldest had waited 80 ms. The refusals then counted as a lasting overload, which lowered the limit to 20 ms. |
| One late request closed a shard for a second | At 47% steal time, a relay of `slow-relays.toml` refused 1,569 joins for its queue, although 614 of its 682 handshakes had waited for under 1 ms. |
| The retry-after grew although the shard was idle | It follows refusals per handshake. A relay that refuses by its plan has no handshakes, so 50 refusals a second soon gave 4.5 to 6.5 s. That is the p99 of 7 s. |
| Every collection stopped all shards | A relay with 3 shards had 32 processors. Its stops of the world took 34 ms at the median, and up to 254 ms. Changes of `GOMAXPROCS` took an eighth to a third as long in total. |
| A gateway could not see its saturation | It compared its CPU time with its processors, and stolen time is none. It stayed at 1 or 2 processors, and 29 to 67% of the typical taps had no pass. 0.3.1 does the same. |

## Changes
| Change | Gain by itself |
|---|---|
| A queue of under 32 handshakes is never full or slow, and may wait for 500 ms | Share 25%: p99 1,001 became 469 ms, and 10,621 refusals 120, at 3.2 and 1.0% real steal time. Share 36%: 932 became 821 ms, and 8,940 refusals 717. |
| A backlog in the socket must stand for 300 ms | See [deep-overload](deep-overload.md#answers-at-a-fifth-of-the-cpu-time). Not timed by itself. |
| Idle time counts as handshakes that the shard could have served | Not timed by itself. |
| A relay has at most one processor for each shard and WebRTC worker, and one more | With 8 processors, stops of the world took 0.8 s instead of 1.4 to 1.9 at a share of 25%, and 2.2 to 3.1 s instead of 3.5 to 3.8 at 36%. |
| The heap goal covers 3 s of allocations, up to 96 MB | The gateway's 57 collections became 21, and the relays' 146 became 124. |
| A gateway with 32 runnable goroutines restores its processors | No tap lacked its pass. At a share of 36%, first frame p50 fell from 282 to 208 ms. |

## What remains
| Build | Share; real steal time, % | Joins of 82,000 | First frame p50 / p99, ms | Impaired, % | Cores: relays, gateway, generator |
|---|---|---|---|---|---|
| 0.3.1 | 36; 0.7 | All | 320 / 576 on `cell_good` | 1.2 | 7.1, not reported, 7.7 |
| Before these changes | 36; 0.8 | All | 282 / 932 | 3.6 | 6.9, 0.8, 8.5 |
| With them | 36; 0.9 | 81,100 | 208 / 1,029 | 10.2 | 6.4, 1.3, 8.5 |
| With them | 36; 2.9 | 64,300 | 962 / never | 58 | 5.9, 1.3, 9.4 |
| With them | 45; 1.0 | 61,700 | 719 / never | 58 | 5.4, 1.2, 8.3 |

**Where the machine is full, a working gateway makes the result worse.** The starved one had shed the passes, and with them half a core and the early media of joins that were then hedged.
The relays now get that much less, and reach step 4 earlier. A gateway with its own cores has only the gain.
Beyond that point the relays keep their viewers and refuse joins, so the join rate falls faster than their CPU time. They made 1.3 handshakes for each join, against 1.15 before; those builds also have the hedges with a pass.

## Failures and wrong guesses
- **Step 4 only above a busy share of 75%, or with suspended video,** gave 23% impaired seconds and a p99 of 7.7 s, at 3.5% real steal time.
- **`GOGC=400`** cut the relays' collections to 24 or 32, and their stops to 0.3 to 0.7 s. Two of its three runs had 9 and 22% real steal time and collapsed. The host may charge the new pages, so the cap stays low.
- **Four shards and processors** used 5.6 cores instead of 6.4, and still refused 7% of the joins.
- **Workers that follow their core without `LockOSThread`** avoid a handoff at each preemption. The generator's lag p99 was 38.5 against 52 ms in one pair, but other runs with the lock had 34 to 41.

## The causes of the worse result
The same load at a share of 36%, one run each. Runs near this limit either hold or collapse into refusals and retries, so **single runs rank no builds**. The counts are steadier than the outcomes.

| Build | Real steal time, % | Sessions; 82,000 taps | Handshakes per session | First frame p50 / p99, ms | Impaired, % | Generator's lag p99, ms | Cores: relays, gateway, generator |
|---|---|---|---|---|---|---|---|
| 0.3.1 | 1.6 | 82,200 | 1.16 | 351 / 920 | 1.8 | 36 | 6.9, not reported, 8.1 |
| With the changes above | 0.3 | 84,100 | 1.29 | 206 / 905 | 5.6 | 39 | 6.3, 1.2, 8.3 |
| Busy relays refuse hedges | 0.6 | 69,300 | 1.22 | 436 / 8,631 | 23 | 61 | 6.2, 1.2, 9.1 |
| The same | 11.4 | 43,800 | 1.27 | 5,567 / never | 79 | 62 | 5.2, 1.3, 9.3 |
| Also from a lag of 8 ms | 0.4 | 79,700 | 1.12 | 237 / 3,391 | 13 | 56 | 6.3, 1.2, 8.7 |
| Hedges refused, without the short queue's exemption | 0.2 | 74,600 | 1.09 | 274 / 7,470 | 15 | 40 | 6.1, 1.2, 8.6 |
| Hedges refused, and the gateway ignores its run queue | 0.4 | 81,900 | 1.12 | 256 / 840 | 6.9 | 47 | 6.5, 0.7, 8.4 |
| The same | 15.8 | 49,900 | 1.24 | 3,976 / never | 83 | 114 | 5.5, 0.3, 8.8 |

- **The gateway's scaling takes half a core.** With all 32 processors it needs 1.2 cores for every pass, and without that step 0.7 for 88% of them. In 0.3.1 only 11% of the joins had a pass.
- **A busy relay still did each hedge's handshake,** 21,000 in that run, and the viewer verified the loser's flight in order to leave it.
- **The longer queue is no cause:** the run without it refused as many joins. The processor cap was not separated.
- **Until joins are refused, the impaired seconds follow the generator's lag.** They are almost all `wrong_speed` and `speed_swings`, on Wi-Fi too, as when frames are delivered after their presentation time.
  On 4 shared cores, 0.3.1 had 3.5% at a lag of 37 ms and 17% at 75 ms, and this release 13% at 70 ms and 21% at 109 ms.

| Change | Gain by itself |
|---|---|
| A busy relay refuses a hedge before its handshake, and the viewer keeps waiting | On 4 cores, with the generator on two and a share of 36% of the nodes' two: 1.12 and 1.11 handshakes per session against 1.26, and 1.11 with 0.3.1. p99 was 494 and 500 ms against 1,631 and 525, and impaired seconds 0.16 and 0.30% against 0.83 and 0.13. No gain showed on 32 cores. |
| A lag of 16 ms makes a relay busy | Early keyframes per session fell from 1.11 to 1.01, but at a share of 55%. `slow-relays.toml` then had a p99 of 468 ms, at 4.9% real steal time. |
| A long run queue doubles a gateway's processors, and its limit is per processor | Not run on 32 cores. We expect a cost between 0.7 and 1.2 cores. |

With the first two changes and a share of 55% of the nodes' cores, two runs served every join, with 1.2 and 6.9% impaired seconds. 0.3.1 served all with 0.13% in one run, and 73% with 54% in the other.
**Beyond the limit, the join rate still falls faster than the CPU time:** 20% less for the relays served 47% fewer joins, beside 740,000 refusals.

Two variants failed:
- **After a refused hedge, the next attempt had the pass.** That drew 1.14 early keyframes per session, and a p99 of 3.8 s against 2.2.
- **One copy of each request after a retry-after** showed no gain in two runs, which had more real steal time than their baselines.

## The generator and the cost of a join
The generator was not changed. [join-cost](join-cost.md#a-second-attempt) has the later changes to a join.

- The generator collected no garbage during the shortened showtime, and the runtime's scavenger returns none of its reserved heap. The runtime does force a collection 120 s after the reservation.
  In one run of `big-night.toml`, the lag p99 of those 5 s was 5.8 ms instead of 3.8. A stall of 2 s did not occur.
- Its profile is flat: 33% system calls, 15% the SDK's polls, 14% its packets, 8% the request for a pass, and 6% each for the scheduler, prefetching and allocation.
- `Pass.MatchToken` is 1.9% of the relays' samples in a whole showtime, and the token's key fingerprint 2.8% of the gateway's. `RegionTime` already caches its median.
  A third of a join's allocations in the benchmark are expanded AES keys.

# One link for all shows between two relays

## Problem
Each show had its own socket, goroutine, handshake and rate controller on each hop. On `marketplace.toml` the release served about 210 viewers per core,
against 1,400 for one show. Its parents offered a full backbone 35 to 42 times its capacity, and about 90% of the region's seconds were impaired, for large and small shows alike.

## Roofline
At `cores8`, about 540 viewers play at a time. At the 1,400 per core of one show they need 0.39 cores. The links carry about 16,000 packets a second, and the 40 hosts
send 9,000. At an estimated 2 µs for each packet and side that is 0.08 cores. So the limit is about 1,150 viewers per core, if wake-ups were free.

## Each change by itself
A 32-core AMD EPYC virtual machine ran four `cores8` runs side by side, each on 8 cores, with the same generator. Columns are seeds 8, 9 and 10.

| | Viewers per core | Origin, cores | 5 relays, cores |
|---|---|---|---|
| Release (the first two runs invalid from generator lag) | 190, 217, 213 | 0.71, 0.62, 0.62 | 2.00, 1.75, 1.72 |
| Today's code with one session for each show (all fail) | 167, 186, 183 | 0.84, 0.74, 0.74 | 2.25, 2.02, 1.99 |
| Links (kept) | 261, 297, 304 | 0.54, 0.49, 0.47 | 1.54, 1.35, 1.27 |
| Links, and one shard on every relay | 350, 392, 414 | 0.31, 0.29, 0.27 | 1.24, 1.10, 1.01 |

Behind the full backbone, the release impaired 91, 88 and 92% of the seconds of the two largest shows, and 95, 93 and 93% of the others. It offered
35, 42 and 38 times the capacity. Its invalid runs had a generator lag of 22 and 44 ms.

One more round, with seed 9 and one run each:

| | Viewers per core |
|---|---|
| Links, while profiled | 308 |
| A send every 2 ms instead of every 5 to 15 | 283 |
| The child's socket wakes every 6 ms instead of 2 (not kept) | 311 |
| `GOMAXPROCS=1` | 478 |

Links gain 1.6 times by themselves, and 1.4 times over the release. **The goal of 2.5 times is missed.** The guess that links were most of the cost was wrong: they were 40%.
What remains is wake-ups of nearly idle threads. In the profile, the Go scheduler has 27%, send calls 20%, receive calls 8%, the viewers' senders 12%, the child's side of
all links 8.5%, the parent's side 2.7% without its system calls, and ingest 5%. A relay with 120 viewers runs the 4 shards of its capacity, and the origin one for each core.
Using only as many shards and threads as the present load needs would give 1.9 to 2.2 times the release. That was not built: a viewer's first byte selects its shard.

## Choices
- **Fragments instead of chunks.** The plan was to forward the viewers' chunks. A cache needs the contiguous frame anyway, and chunks of different sizes end a GSO send.
  Fragments are cut straight from the frame and fill every packet, so a relay without viewers never packetizes. Making chunks for viewers still costs 1.5%.
- **The child's side is not on the shards.** It has one socket and goroutine, so a flood of the public port cannot drop a relay's input. The 6 ms variant suggests that
  sharing the shards' wake-ups would gain little. UDP_GRO on that socket was not tried.
- **Not the viewers' congestion controller.** It shares a bottleneck fairly, which starves all shows of a fixed rate alike. With one session for each show it left 92% of the
  largest shows' seconds impaired, at 15 times the capacity. With links that is 0.5 to 1.2%, and 15 to 22% for the small shows.
- **No coordinator for a region's backbone.** Each link raises a priority threshold at the same speed while it sees the shared queue.
- **A suspension counts as a frame.** Otherwise a show without audio looks dead, so relays re-parent, ask for detours and send viewers away. A whole `cores32` run had 122 to 141 resumes.
- **Audio repair at ingest.** Before the fault, 10 to 12% of the release's seconds were impaired, and now 0.1%. Only a host that offers `nack` for Opus is repaired.

## Tuning the controller
`go test ./internal/cluster/relaylink -run FullBackbone -v -seeds 4` puts 30 shows behind one queue in virtual time. Figures are the mean percentage of viewers' seconds
without video, over 3 or 4 seeds. The capacity is 80% of one copy unless it says otherwise.

| Change | 6 links | A link for each show | A third of the demand | 1 s buffer |
|---|---|---|---|---|
| First version | 13.8 | 13.3 | 41.1 | 34.4 |
| Only: hold the threshold while the queue drains | 12.9 | 12.2 | 40.7 | 31.9 |
| Only: rise more slowly on a mere queue | 12.9 | 13.6 | 38.5 | 31.5 |
| Only: overload from 120 ms instead of 200, at 1.05 times the delivered rate | 13.5 | 12.9 | 41.4 | 29.0 |
| Only: 1.1 times the delivered rate on loss (not kept) | 11.5 | 13.1 | 39.5 | 32.6 |
| The three kept, and a rate limit from the first long queue | 10.8 | 12.3 | 39.9 | 19.5 |
| That, with a threshold that falls twice as fast (not kept) | 11.0 | 13.1 | 40.8 | 19.6 |
| Final: one-way delay, three confirmations, overload from 60 ms | 11.4 | 10.3 | 38.0 | 11.8 |

## Failures and wrong guesses
- Links do not see equal loss. At a third of the demand their thresholds spread from 2.8 to 8.3, and with random send intervals still from 4.2 to 7.6, a factor of 10 in audience.
  The ideal there is 16% impaired. Some seeds exceed that case's limit of 40%. A link that opens during congestion also starts at 0.
- Reordering by 20 ms looked like heavy loss, and skipped frames. The reorder window now grows with spurious losses.
- A longer route arrives in two steps, one for each direction, which passed for a growing queue.
- On an overloaded machine, an origin that had stalled for 3 s suspended 55 subscriptions on loopback. Late reading of acknowledgements inflates round trips, so the controller
  now uses one-way delay and needs three overloads in a row. That run was not repeated.
- When gossip removed 40 of 400 relays over 4 s, each feed changed parent about 7 times. A feed now keeps a serving parent until the topology has been constant for 1.5 s.
- The bottleneck test was not deterministic, because the child wrote its requests in map order. Seed 0 once gave 40.1% at a third of the demand. Requests now go out in the order of their IDs,
  and 5 runs gave identical figures. That does not improve the controller: seeds 0 to 9 give 30.8 to 40.0%, with a mean of 36.6%, so the limit has no margin.
  Four smaller constants were tried on those seeds, and each failed at least one: `heavyLossGain` 1.1 (mean 39.0%), `queueSignalMargin` 0.75 (38.1%), `riseSpeed` 2 (37.7%) and `queueRiseSpeed` 0.8 (37.5%).

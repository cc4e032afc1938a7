# Stateless gateways

**Problem.** Any gateway must serve any session, and a join must not wait for gossip to notice a dead relay. These choices come
from reasoning and fault tests, not from measurements.

| Question | Choice | Rejected |
|---|---|---|
| Finding a session | Its URL has the relay's ID, looked up in the region's membership | A signed node address would work across regions, but publishes internal addresses |
| Authorizing PATCH and DELETE | The relay compares the token's hash with the admitted one | Verifying the token again would break ICE restarts after its expiry |
| Parsing SDP | On the gateway, which sends the relay only the result | On the relay it competes with playing viewers |
| A relay that does not answer | The next is asked at once after an error, and in parallel after 150 ms. A late success is deleted. | A short timeout would fail joins that are only slow |
| A hedge under load | It goes only to a relay with fewer than 32 unanswered offers of this gateway. | Without a limit, 1,333 starts on four shared cores caused 3,417 further offers, and gossip suspected the gateway. Hedging only past a silent relay still gave 2,796 in one of five runs. The limit gave 0 to 26. |
| When a host replaces another | At its first frame | At the POST, a hedged or failed offer would end a live show |
| The H.264 profile in a WHEP answer | The most capable one offered | Matching the current SPS fails when the host starts late or reconnects with another profile |
| A show that is not live | Accept the viewer and wait | WHEP's 409 makes a waiting crowd poll, and then join all at once |

## A replaced publisher must not reconnect
Two `liverelay publish` commands replaced each other without end, because close_notify carries no reason and the command ignored the
410 that its DELETE got. It now waits for that response: 2 s after a close_notify, and 250 ms after silence, in case the close_notify was lost.

- Reconnecting in parallel and stopping at a late 410 would save the 250 ms. It was rejected, because a host's new connection replaces its
  own old one, so the host could stop itself.
- Honouring every 410 would have ended a host that stalled for 3 s beside a standby. The origin record now marks a standby, and its
  takeover is not final. A node of the previous version drops that mark, so behind one the stalled host exits and the standby plays on.

## A reconnecting player must not return to the relay that it lost
After relays began to free a silent WHEP viewer's slot in 5 s, one run's `lost_reply` recovery p50 rose from 1,454 to 2,384 ms, on 19 samples.
We repeated it with 250 WHEP viewers, 3 relays and only that churn, for 60 s. The builds ran side by side on three cores, with three seeds and
about 200 samples each. The generator's p99 lag was 24 to 28 ms in all runs, which is over its limit of 20 ms, so their status is `invalid`.

| Build | Recovery p50, ms | p95, ms | Reconnects first sent to the lost relay |
|---|---|---|---|
| Slot held for 30 s | 1,647, 1,575, 1,983 | 6,096, 5,865, 6,243 | 192 of 632 |
| Slot freed after 5 s | 1,546, 1,728, 1,863 | 8,295, 5,972, 6,221 | 196 of 624 |
| The same, and the gateway avoids the previous relay | 1,162, 1,217, 1,383 | 2,540, 2,617, 2,696 | 1 of 650 |

The median had not regressed. A third of the reconnects went back to the lost relay and each cost over 2 s, so a median of 19 samples jumps between
two modes. We guessed that the freed slot attracts the viewer back, but that share did not change. Four returns in a row rose from 0 to 13
here and fell from 7 to 5 in an earlier series, so an effect on the tail is possible but not shown.

A generic player sends no `avoid`, so the gateway now caches each token's last relay in 512 KiB. Treating it like `avoid` was rejected: viewers
that share a token would alternate onto the origin or an overloaded relay. The cache is only a hint, and does nothing for an offer at another gateway.

The earlier series also had a p99 of 21 s against 11 to 19 s, all in the generator. An abandoned session's TCP connection still reached the
player, so the previous relay's consent checks kept resetting its silence timeout.

Outages of 5 to 20 s, about 150 samples a run, before the gateway's cache:

| Player | p50 / p95 with the slot held, ms | With the slot freed |
|---|---|---|
| Reconnects after 2 s of silence | 3,053 / 8,063 | 3,088 / 8,112 |
| Keeps its session for 30 s, two seeds | 291 / 1,545 and 271 / 1,509 | 319 / 1,493 and 364 / 1,676 |

No viewer was stranded. The 28 and 93 ms at the median are consistent with paused media waiting for the viewer's first packet.

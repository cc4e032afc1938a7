# The audit of a collapsed big night

`big-night.toml` at `fleet` (128 machines, seed 1101, commit 322572a7) collapsed, and three safety checks counted violations. Machines 8 and 72 left no result.
We read each violation from the merged results. Times count from the scenario's time 0.

| Check | Count | Cause | Certainty |
|---|---|---|---|
| `resume_without_quorum` | 4,192 of 420,109 | Relays of the next run had taken over seven addresses. | Shown for each |
| `amplification_exceeded` | 13 of 7.1 million | The generator counted probe replies for a port's next owner. | Reproduced, but not traced in the run |
| `confirmed_cue_lost` | 193 of 404,831 | The product: a new origin plays without cues while no voter answers. | Each follows a host's move; the missing answer is inferred |
| `resume_round_trips` | max 6 | Unknown | |

## resume_without_quorum

We suspected conditional resumes, same-ticket hedges and the clock bounds. It was none of them.

| Machine | Generator failed at | Approvals before, all correct | Approvals after, all counted | Relays' addresses with violations | Relays of the next run |
|---|---|---|---|---|---|
| 8 (region 6) | 124 s | 1,275 | 1,154, from 141 s | The first 4 of 5 | 4 |
| 72 (region 10) | 104 s | 99 | 3,038, from 127 s | The first 3 of 4 | 3 |

Each machine started `full-size.toml` as soon as its own run had ended, with the same keys and ports. That scenario's relays belong to `region1`, so they used this run's stores of region 1.
All 4,192 approvals pass the whole check against those stores: an earlier quorum, and two disks at the end. None of their sessions has a grant in region 6 or 10.
The audit looked there, because it knows a relay by its address. No other machine has a violation, and no ticket was redeemed twice. The check is unchanged.

## amplification_exceeded

Twelve paths sent one or three requests of 420 bytes, and got 9 to 20 replies of 156 bytes. The thirteenth sent five, and got 8,628 bytes. About 13,000 other paths got more such replies than they sent requests, within the limit.
A relay answers a probe with one datagram and keeps no state, so it cannot repeat a reply. Its replies to a join either are one per request, or spend the path's budget.

The generator reuses a NAT port 1 s after a viewer has left, and relays were seconds late. It passed a late datagram to the port's former owner if that knew the transaction or the connection,
but it did not remember the transactions of probes. Their replies therefore counted for the new owner. `TestProbeRepliesAtAReusedPortCountAgainstTheProbesSender` reproduces that, and shows that an amplified probe
now counts against its sender. The results hold no transaction IDs, so the 13 cannot be traced. A run on one machine with a paused relay did not produce the miscount, even before the fix.

## confirmed_cue_lost

In all 193, the frame came from a publisher session that had begun after the cue's post. None of the 403,786 checks within one session failed, nor any of the 47 of joiners after a move in the warm-up.
All the sessions began after 5 s. From 5 s to at least 45 s, no post got a 2xx: the registry had collapsed. In 124 cases the frame was from the session's first second, and the latest was from its seventeenth.

A new origin held its frames for up to 400 ms while it asked a voter for the cues. Then it played, and got them with the leader's first decision. The results do not show the origins' calls, and nothing in them suggests that the registry lost a cue.

| Option | Outcome |
|---|---|
| Hold the frames until a voter answers | No show could start or recover without the registry. |
| Wait 3 s if a voter was heard in the last 3 s | A host that starts just after the last voter's silent death waits too, and `TestPublisherStartsReconnectsAndIsWatchedEverywhereWithoutAnyVoter` allows it 400 ms. |
| **Wait 3 s if a voter is known to be alive** | Built. The leader has sent a message since the start, or its latest ping took over 200 ms, or a follower redirects this node. |
| **Repeat the query** | Built, after 0.5 to 16 s. Before, a voter without a leader was never asked again. |
| **Take the cues from the previous origin's frames** | Built. We had expected a new protocol, but a waiting publisher's feed already pulls the show, and each frame with cues has all of them. It needs a live route, and video at the previous origin or at a relay on the way. |
| Keep each show's cues at its relays after its route has ended, and ask them | Not built. It would add the host that closes its connection and moves while all voters are unreachable. |
| Ask a restarted voter before it has caught up | Its disk may be an old copy. |

The rest is a [known limit](../docs/known-issues.md#limits-by-design), and the check is unchanged. Voters that need over 3 s would still fail it.

## resume_round_trips

The mean of 1.00138 means 256 extra round trips in 185,516 resumes. The results hold only a histogram, so [the open question](bugs/resume-counts-two-round-trips.md) stays open.

## Descriptors

Both generators ran out of their 20,000 descriptors, and did not record what held them. We first suspected the backend, but a show posts one cue at a time, a machine had about 160 shows, and over 90% of the logged failures were answers with 503.

A publisher that loses its origin probes all its gateways at once, and keeps the connections for 5 s. Each had 125 gateways, so 160 publishers need 20,000 descriptors. That also costs the gateways 2.5 million TLS handshakes if all 20,000 publishers probe once.
A shorter list would ease the scenario. So the publishers' connections now share the viewers' limit, beyond which they wait and the run is at best `partial`.

In Go, a dial and a TLS handshake outlive their canceled request. Those of the backend and the publishers had no timeout, and now have one.

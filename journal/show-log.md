# The show log

In 0.2.0, pending webhooks lived in the gateways' memory and cues in that of three relays. A rolling restart of the gateways lost
`show.ended` 16 times in 16. Of 12 acknowledged cues 8 fired, a cue that got 503 fired anyway, and a short cue ended a long sale.

## Where the state lives

The options were compared by reasoning, and only the last was built.

| Option | Outcome |
|---|---|
| Hand the state over when a node stops or starts | One mechanism for gateways and one for relays. Neither survives a region's death. |
| A file on each gateway | Loses events with the disk, and does nothing for cues. |
| The ticket store | Has fixed-size records, and does not leave its region. |
| New kinds in the revocation list | A node of 0.2.0 rejects a whole page with an unknown kind, and would stop learning revocations. Every cue would wake all 1,500 relays. |
| **A second log on the revocations' replication** | Chosen. That code became `cluster/replicated`, with unchanged formats. |

Stores and the gateways with webhooks follow the log. Stores reach other regions only through their peers, which are relays, so a relay
follows from the first time that it is polled. An origin fetches the cues of all its hosts once a second, and a post is also sent to it.
That replaced the cues in the directory and the gateways' delivery notices. The price is that a post needs a store quorum.

## Refusals

An entry that has reached one store spreads to all, so nothing can be refused after a write. Reading first and then writing lets two
gateways acknowledge two prices for one ID. So a majority of the stores first reserves the ID and the size, in memory. Each store can
reserve a different subset, so a concurrent burst may exceed the size limit by half, or be refused below it. The origin never drops a cue.
Regions do not reserve with each other, because a post must succeed while one is unreachable.

The limit became 6,000 bytes instead of 8 cues. With the default lifetime, a count would have refused the ninth cue in ten minutes.
The SEI format is unchanged. A player of 0.2.0 still fires only the latest cue when it joins.

## Events

A gateway continues from a show's latest event in the log. Two gateways derive the same event at different times, and keeping the earlier
time would change a timestamp that the backend has already seen. So a gateway records its first attempt, and that version wins.

For a show of another region, one gateway asks its own directory whenever the record expires, and waits 10 s longer than the origin's
region. Heartbeats of each region in the log would have cost a steady stream of fsyncs. A region that reaches no other ends no foreign show.
With two regions that test is impossible, and a partition of over 90 s gives a false `show.ended`, followed by `show.live`.

## Measurements

These ran as processes on loopback, on 8 cores with a load average of 35 to 60. They show function, not speed.

| Case | Result |
|---|---|
| The host is killed, then all gateways are replaced with empty disks (1 run) | `show.ended` 58 s after `show.host_reconnecting` |
| The origin's region is killed with the host (1 run) | `show.host_reconnecting` after 26 s, `show.ended` after 86 s |
| All gateways are replaced under a live show (1 run) | No event |
| A cue and a count while the other region's relays are paused (7 each) | At most 859 ms; 0.2.0 took 9 s |
| Upgrade of 13 nodes from 0.2.0, stores first, with a cue after each | The SDK of 0.2.0 and the new one fired all 13. `show.live` came again with a new timestamp. |
| 100 concurrent posts in one process, with one fsync each, then with shared fsyncs (5 alternating runs) | 485 to 601 ms, then 326 to 442 ms |

The log was not measured with thousands of shows. A store rewrites it every hour under its mutex, and posts wait for that.

The first test for the short cue passed on 0.2.0: its joiner started from a cached keyframe that still had the sale. It now waits for the
short cue's expiry and for a new origin.

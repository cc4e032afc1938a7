# Joins while relays die and slow down

## Problem
In `sale-peak.toml`, one of three relays dies at second 15, and another slows down at second 23. The first frame's p99 in those 15 s was 863 ms, against a goal
of 550. We listed the attempts of every join that took over 700 ms.

- **Passes named the dead relay** until gossip removed it. Such a join waits 160 ms, and its hedge has no pass, so it takes two round trips.
- **The healthy relay redirected joins to the slow one, which refused them.** The slow relay had shed viewers, and was open again with little spare capacity. The load
  limit divided the region's viewers by *configured* capacity, so the healthy relay seemed to hold more than its share. Those joins took four round trips.

## Changes
| Change | Result |
|---|---|
| Gateways probe 40 relays a second, and not each relay every 10 s | Joins over 550 ms in seconds 15 to 19 fell from 93 and 84 to 55 and 24. The p99 fell from 835 and 910 ms to 804 and 822. |
| A relay's share follows its measured capacity | Not timed by itself. With all later changes, the p99 is 573 to 640 ms. A unit test reproduces the redirects without it. [results](results.md) has the runs with both. |

The figures are of seeds 1 and 2 at `cores8`, with both builds side by side on one 32-vCPU machine at 17% steal time. A region of 400 relays is probed as often as before.

## Not built
- **A pass in the hedge** would save a round trip after a dead relay. But each attempt with a pass draws a keyframe, and every join on a link with over 160 ms of RTT hedges.
- **The goal is near the floor.** 10% of these viewers have no pass, and 10% have one for another address. On cell_edge, the two round trips of such a join took about 510 ms.

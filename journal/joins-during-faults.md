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

## Passes and an isolated relay
Three runs of `experience.toml` had a first frame's p99 that was 28 to 56 ms above that of 909628e. That percentile is the 26th slowest of 2,550 taps. About 13 of them take 600 ms in any
release: they are on `cell_edge` with a pass for another address. Few taps lie between 470 and 580 ms, so three more slow ones move the p99 by 50 ms.

Without faults, both releases give each link the same distribution, in virtual time and on real processes. With faults, most of the other slow taps had a pass that named the isolated relay. That relay answered the gateway's probes,
and could not gossip its state, so it redirected joins for over 4 s. A gateway picks relays at random, so the number of such taps on slow links differs between two runs of one seed.

The probe's answer now says that the relay is isolated, and passes name it last within 0.5 s. These runs have the scenario's links and faults in 42 s, with 30 taps a second and 60 viewers, side by side on two cores each:

| First frame p99, ms | Seed 1022 | 712 | 5 | 201 | 201 again |
|---|---|---|---|---|---|
| 909628e | 486 | 535 | 466 | 525 | 612 |
| This release, with the [hedge's condition](slow-machines.md#hedges) | 462 | 459 | 468 | 534 | |
| And with this change | | | | | 474 |

So we found no cause that is new in this release, except that a hedge which a busy relay declined after such a redirect waited up to 300 ms for nothing. That is fixed too.

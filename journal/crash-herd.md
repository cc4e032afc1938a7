# A herd that moves twice

## Problem
In `crash-herd` at `cores32`, 6,000 viewers resume within half a second, and each needs the 400 ms that it missed. For about a
second the machine is short of cores. In one run there were 11,737 resumes and recovery p99 was 4.6 s: viewers heard nothing from
their new relay for 150 ms, and moved again.

## Change
For 3 s after a change of relay, the silence timeout is at least 450 ms. A second real failure in that time is noticed 300 ms later.

| Three alternating runs | Recovery p99, ms | Status |
|---|---|---|
| Before | 2,345; 1,244; 1,032 | invalid, pass, pass |
| After | 1,101; 1,001; 984 | pass |

The ranges overlap, and the worst run also waited longest for the host's CPUs. The gain is likely, not proven.

## A related failure
With one shard per 500 viewers, the pinned relay fell behind while it filled, and 95% of its viewers left before the fault, in
both of two runs. The scenario then measured a herd of 300, and one of those runs passed. Only the sample count showed it.

## Open
`resume_round_trips` reached 2 in one valid run and two invalid ones (see results.md). Their records were not kept, so the cause is unknown.

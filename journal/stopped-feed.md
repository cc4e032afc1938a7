# Leaving a relay whose feed has stopped

## Problem
In `experience.toml`, viewers of an isolated relay resettled after 3,257 to 4,015 ms at p95, against a limit of 4,000. Seed 203 failed.
These are its medians, in ms after the partition, at `cores8`.

| | wifi | cell_good | cell_weak | cell_edge |
|---|---|---|---|---|
| Viewers | 94 | 143 | 72 | 22 |
| The buffer is empty | 847 | 869 | 914 | 995 |
| The resume starts | 1,658 | 1,719 | 1,822 | 2,042 |
| It is admitted | 1,707 | 1,809 | 1,982 | 2,303 |
| The last impairment ends | 1,767 | 2,297 | 3,672 | 3,773 |
| Now, the resume starts | 600 | 629 | 712 | 878 |
| Now, the last impairment ends | None | None | 956 | 3,127 |

We had suspected the 5% speed cap, but catching up is no impairment, and the show has one rendition. The time went to two other parts.

- **The relay's [own verdict](isolation.md) took 1.6 s,** which is twice the buffer.
- **A gap of over 1.8 s forces a skip.** With no newer keyframe in the cache, the sender delivered the whole backlog first. On cell_weak that took 2 s, although a keyframe followed at once.

## Design
A probe's answer already names the relay's [newest video](trailing-feeds.md). So the viewer asks after 300 to 500 ms without a new frame, and moves to a relay that is 450 ms ahead.
A silent host stops every relay, and moves nobody. Replacing a dead parent takes [121 ms](cascade.md). After a long gap, the sender now skips to the next keyframe as it does for a joiner.

| Change, in virtual time | Without | With | Kept |
|---|---|---|---|
| The skip: cell_weak viewers who need over 3.2 s after a gap of 2 s (50 viewers) | 46% | 0% | Yes |
| Time the gap from the newest frame, not from the last repair: cell_weak viewers who notice the partition (30) | 43% | 13% | Yes |
| Refill for one round trip after an underrun: resettled p95 on cell_edge after a crash, ms; median recovery on all links (240 each) | 5,403; 226 | 5,196; 291 | No |

A shorter survey was not built. A false verdict closes the relay's hosts, and no survey that allows for a handshake with another region fits the buffer.

## Result
Real processes at `cores8`, four runs side by side. The first version still timed the gap from the last repair.

| Resettled p95, ms | Seed 201 | 202 | 203 | 204 | 205 |
|---|---|---|---|---|---|
| Before | 3,988 | 3,739 | 4,015 | | |
| First version | 1,748 | | 2,188 | | |
| Now | | 1,625 | 2,106 | 2,658 | 1,713 |

Now 14 to 23% of the relay's viewers notice the partition. Before, all did.

## Not solved
- The p95 is now set by cell_edge, with 6% of the viewers. Its link refills the buffer slowly, so losses stay audible for 3 to 6 s. A seed with 10% of such viewers would give about 3,300 ms.
- Released SDKs, browsers, and a show that no other relay of the region carries still wait for the relay's verdict.
- A host's pause of over 0.8 s costs each viewer up to 6 probes.

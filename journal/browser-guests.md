# Guests in browsers

A browser must play up to four linked shows beside the host, in sync and on one link. [guests.md](guests.md) has the choice of linked shows.

## One connection per guest

`Player`'s session logic became the base class `Viewer`, so a guest has the same joins, hedges and recoveries. It borrows its owner's tokens, gateways, pass and clock.
One clock matters for sync: its error cancels between the host and a guest.

The sound plays in a detached element, and the picture in the app's muted one. With one element for both, the sound would stop whenever an app moved or replaced its tile.
Web Audio was not an option for publishers, because not every browser cancels its echo.

## Dividing the link

A receiving page has no estimate of its link.

| Option | Result |
|---|---|
| Try a picture, and back off on queues and loss | Not built. Each failed trial costs the host a freeze. It remains only as the reaction to a wrong estimate. |
| Cap the host from the player, as the SDK does | Not built. A report comes every 9 s, and a capped WHEP sender does not probe, so the cap would hold the estimate down. |
| The relay states its estimate in the answer to a report, and subtracts `reserved_bitrate` itself | Chosen. It needs no further request in a steady state. |

`BenchmarkBrowserLinkSharing`, four guests, one run of 30 s each:

| Allocator | Host's freezes at 1 Mbit/s | At 2 Mbit/s |
|---|---|---|
| The highest estimate of all sessions | 11, 4.0 s | 6, 1.6 s |
| The host's estimate, the lower of the last two, and one start per 0.7 s | 16, 5.5 s | 1, 0.2 s |
| The same, with the last two of any session | 4, 1.4 s; 0; 1, 0.2 s | |

Taking the highest estimate was a wrong guess: all four guests got a picture on a link that had room for none. The three changes of the second row were not measured separately.
In the first two runs at 1 Mbit/s after that, the host's estimate jumped to 13 Mbit/s for 10 s. The browser then still had a TCP candidate, which bypassed the emulated queue.
That is the likely cause, but the runs that logged the candidate pairs did not repeat the jump. The benchmark now removes TCP candidates.

## Sync

A guest follows the median delay of the host's last 15 frames. The pictures met the goal of 80 ms at once. The sound did not: at a deadline of 2 s,
Chromium grew a new guest's audio buffer by about 0.15 s a second, so the guest spoke ahead of the host and of its own picture for 12 s.
The frame reader now holds a guest's first audio packets for the buffer's length, and passes them on at once.

| Offset of the sound from 7 s after the guest's start, deadline 2 s | Median | p95 |
|---|---|---|
| `jitterBufferTarget` alone | 78 ms | at least 328 ms: the beeps repeat every 700 ms, which hid larger offsets |
| With the hold | 47 ms | 56 ms |

A later session of the same guest has no hold, because the host's session starts without a buffer after the same fault.

The first measurements of sound had outliers of 700 and 1,400 ms. They dated a beep by when the page read it, and went away with the chunks' timestamps.

## Final runs

Other browser tests ran on the same four cores. [The manual](../docs/guests.md#guests-in-browsers) has the delays. The sound's offset at a deadline of 2 s missed the goal in that run,
with a p95 of 118 ms of about 20 beeps, and a median of 45 ms. Measuring the host's bitrate before a guest arrives lets the guest's join carry its limit.
The time from a guest's start to its picture at a viewer was 0.7 to 1.2 s before that change, and 0.4 to 0.6 s after it.

| Mbit/s | Guests | Host's picture | Host's freezes in 30 s | Host's sound concealed | Guests' pictures |
|---|---|---|---|---|---|
| 1 | 0 | 240p | 0 | 0.1% | |
| 1 | 1 | 240p | 1, 0.26 s | 0.0% | One, after 6 s |
| 1 | 4 | 240p | 0 | 0.4% | One, in the last 2 s |
| 2 | 0 | 720p | 0 | 0.0% | |
| 2 | 1 | 720p | 0 | 0.0% | One, in 7 of 15 samples |
| 2 | 4 | 720p | 0 | 0.6% | One, in 3 of 15 samples |

## What stands in the way

- A viewer sees a new guest later than the participants do, if it has yet to ask for its link's estimate.
- A host that moves to a larger rendition takes the link from the guests only after the player has measured that, within 2 s.
- The estimate is up to 10 s old, so a guest's picture returns late on a link that has become faster.
- A picture that barely fits comes and goes with the host's bitrate. A wait after each withdrawal was not tried.

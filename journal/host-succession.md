# Host succession: positions, replacements and the end of a show

An option without a figure was rejected by reasoning and not built.

## Positions after a restart
A viewer discards positions that it has passed. A generation started at the origin's clock in milliseconds, or 2,000 above the previous one if that was
more. Five host connections of 300 ms thus put the positions 8 s ahead of the clock. After all relays had restarted, the new generation began below the
viewer's position, and gained 30 positions a second: the viewer had no video for 76 s.

| Option | Result |
|---|---|
| Drop the margin of 2,000 after a clean end | Cures the example. A clock that steps back, or a second origin's, does the same again. |
| Keep the highest position on the origin's disk | The host may return to another origin. |
| Keep it in the stores | Publishing would need a quorum. |
| Let the SDK accept a lower generation | Phones keep 0.1.0 for months. |
| Raise the show's generation above a viewer's position | Any viewer could restart the show for all, or exhaust the 48 bits. |
| Add 2^42 to that viewer's positions and generations (chosen) | It plays 0.4 s after the relay has frames, or 3 s if the old origin's clock was ahead. |

The offset, the *era*, is in the position's high bits, so every relay reads it from a continuation, and later resumes stay gapless. Changing only the
chunk header was the first idea. But SDK 0.1.0 compares generations when the rendition differs, and the generation is in the body, under the parity.
So the frame is packetized again, once for all viewers of an era.

The wait remains because a viewer can also be ahead of a late relay. A new era would then repeat up to a GOP.

## Clocks of two origins
The higher generation won. So if the lookup before a start failed, a later host lost to an origin whose clock was ahead. Across regions it was worse:
records flowed only away from the origin, and a region that held a higher generation ignored the host of a restarted region. Now every holder of a higher
record reports it, and announcements state the host's age. An origin whose host is younger raises its generation, and copies its cached GOP, because
ffmpeg ignores keyframe requests. Transit makes the other host look younger, so at most one of two origins raises.

## Two encoders that reconnect
OBS reconnects when it is replaced, so two of them replaced each other without end.

| Option | Result |
|---|---|
| Refuse the replaced token with 409 or 503 | The origin knows the record only after a lookup. ffmpeg exits on either status, and OBS gives up after its retries. |
| Never replace a host that is sending | An operator could no longer take over from a forgotten encoder. |
| Accept the replaced token as a waiting host (chosen) | No further replacement in 2 simulated minutes. It takes over within 200 ms of its successor's end. |

The rule also holds when both use one token. The cost falls on a single host that loses two connections within a minute, the first while it was still
sending: its third waits until the second has had no media for 1.5 s.

## The end of a show
A cache lived as long as its feed, and viewers with fresh tokens held the feed. One who joined 128 s after the end got the last GOP. The same happened
when the host left, was revoked or lost its origin.

Every relay now empties the cache once the record is not live: at once for a new reader, and otherwise after 500 ms, so that playing viewers get the last
frames. That alone trusts the origin to learn of an operator's end, and to announce it. So the record carries the `iat` of the host's token, and each relay
checks it against its own revocations. A host with a later token starts the show again.

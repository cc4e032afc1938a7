# A relay whose feed trails the viewer

## Problem
A resume at a relay that has not yet received the viewer's next frame succeeds, and then brings only keepalives for up to a second.

Crashes rarely cause that: `resume_without_media_pct` was 0 of 1,001 resumes in `crash-herd.toml`, and 0 of 618 in `sale-peak.toml`. Slow relays do. In two runs of
`gray-failures.toml` it was 1.0% and 4.3%, while relays lacked CPU. All were at `cores8`, before this change and before overload control.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| The relay refuses a resume whose continuation is ahead of its cache | It would help released SDKs too. But each refusal costs a round trip and a ticket, and under a slow root every relay of the region would refuse. |
| The relay refuses probes while its feed is late | It cannot know whether it is later than the viewer. |
| A probe's answer names the relay's newest video | Chosen. Probes go to several relays at once and spend no ticket. |

The SDK ignores a trailing relay for 240 ms, and then takes any. A stalled viewer does not move to one. In `TestResumeAvoidsRelaysWhoseFeedTrailsTheViewer`, one of three
other relays is current. The viewer now resumes there in all three arrangements, and before in one.

## What remains
A viewer with an almost empty buffer resumes at its first alternate without a probe. Released SDKs ignore the new field.

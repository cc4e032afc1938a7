# A resume can bring only keepalives (open)

- **Found by** a model that ran `full-size.toml`: 14 of 1,466 resumes had no media in their first round trip, and a few took two.
- **Cause.** The new relay does not have the viewer's next frame yet, because its feed trails the old relay's. The two round trips have [their own entry](resume-counts-two-round-trips.md).
- **Test.** `TestKnownIssueResumeWhileAllFeedsTrail` is expected to fail.

## In small shows
The first alternate of a [small show](../long-tail.md) must pull it first, which can take longer than the viewer's round trip. The buffer covers that. In six pairs of runs on real processes, 200 viewers on the links of
`many-shows.toml` watched 80 of its thin shows on 6 and 2 relays in two regions, and the fullest relay died. Steal time was at most 4%.

| | Resumes of the dead relay's viewers | Without media in their round trip | With a freeze in the next 3 s |
|---|---|---|---|
| 909628e | 154 | 22 | 0 |
| This release | 174 | 16 | 0 |

## Why no fix is possible

The SDK already prefers a relay that is current ([trailing-feeds](../trailing-feeds.md)). If every other relay trails the viewer by more than a round trip, none has a frame that the viewer lacks
when the resume arrives, and its feed is the way by which it would fetch one. It could only repeat frames that the viewer has, or delay its answer. Neither shows a frame sooner.

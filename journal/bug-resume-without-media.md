# A resume can bring only keepalives (open)

- **Found by** a model that ran `full-size.toml`: 14 of 1,466 resumes had no media in their first round trip, and a few took two.
- **Cause.** The new relay does not have the viewer's next frame yet, because its feed trails the old relay's. The two round trips were on overloaded hosts, and were not traced.
- **Why it stays.** The SDK already prefers a relay that is current ([trailing-feeds](trailing-feeds.md)). If all trail, no relay has a frame that the viewer lacks, so no design can send one.
- **Test.** `TestKnownIssueResumeWhileAllFeedsTrail` is expected to fail.

# A log of 10,000 entries never crossed a slow link

- **Found by** a model that tested the core, at a round trip of 250 ms with 3% loss.
- **Symptom.** After a restart, a region got no further revocation from the others, and stayed ready.
- **Cause.** A restart copies a differing log from its start, in pages of 10,000 entries that had to arrive within 8 s. Each retry asked for the same page.
- **Fix.** The caller sets the page size. It starts at 100, doubles while pages arrive quickly, and falls to a quarter after a timeout. New entries come first, and then the backlog from its end, so the digests are usually equal after one page.
- **Cost.** Polls and cursors have a new field each. With an older node at either end, the copy runs as before.
- **Tests.** `TestLargeLogCrossesASlowLinkWithItsLatestEntriesFirst` and `TestPagesCoverALogThatGrowsDuringTheCopy` in `internal/cluster/replicated`.

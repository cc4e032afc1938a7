# WHEP viewers and the SDK of 0.2.0 fail the brownout scenario (open)

- **Found by** a model that ran `brownout.toml` with each client.
- **Symptom.** With `--client whep` at `cores8` (seed 401), 6.5% of the seconds are impaired before the fault (limit 1.5), 38.9% in it (35), and 6.6% after it (3). No attempt is unanswered.
- **Cause.** Most of it is picture and sound out of sync in the tool's model of a browser, whose video waits for repairs longer than its audio. On the slowest link that needs no overload.
  A relay controls neither buffer beyond the playout delay that it requests. [whep-playback](whep-playback.md) has the attempts so far; no further one was made.
- **The SDK of 0.2.0** moves without asking the target, which fails the limit on resumes while relays [alternate near their quota](bug-renditions-alternate-near-quota.md). It was not rerun.
- **Test.** `TestKnownIssueWHEPViewersMissTheSDKsLimits` is expected to fail. With the SDK as its client, both of its cases pass.

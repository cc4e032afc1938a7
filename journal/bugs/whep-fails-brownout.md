# WHEP viewers and the SDK of 0.2.0 fail the brownout scenario (open)

- **Found by** a model that ran `brownout.toml` with each client.
- **Symptom.** With `--client whep` at `cores8` (seed 401), 6.5% of the seconds are impaired before the fault (limit 1.5), 38.9% in it (35), and 6.6% after it (3). No attempt is unanswered.
- **Cause.** Most of it is picture and sound out of sync in the tool's model of a browser, whose video waits for repairs longer than its audio. On the slowest link that needs no overload.
  A relay controls neither buffer beyond the playout delay that it requests. [whep-playback](../whep-playback.md) has the earlier attempts.
- **Failed attempts** on the requested playout delay. Impaired seconds in %, with seeds 611 and 612, at 12% steal time. Every run failed.

| Playout delay | Before the fault | In it | After it |
|---|---|---|---|
| Unchanged | 25.3; 5.9 | 42.9; 41.9 | 3.6; 3.3 |
| Up to 900 ms, not 500 | 25.2; 7.9 | 41.5; 35.5 | 3.7; 3.3 |
| From 300 to 900 ms, from the first frame | 11.7; 15.0 | under 35; 61.1 | 3.6; 3.1 |
| Rising by 4%, which the sound can follow | 5.0; 4.4 | 40.3; 45.0 | 3.1; under 3 |

- **The SDK of 0.2.0** moves without asking the target, which fails the limit on resumes while relays [alternate near their quota](renditions-alternate-near-quota.md). It was not rerun.
- **Test.** `TestKnownIssueWHEPViewersMissTheSDKsLimits` is expected to fail. With the SDK as its client, both of its cases pass.

# A relay under a CPU quota restored all viewers, and fell behind again

- **Found by** `brownout.toml` at `cores32`. It failed 5 of 11 runs with over 15% impaired seconds with simulcast, and a440b97 failed 1 of 11 ([results](../results.md#after-release-030)).
- **Symptom.** A trace of the controller showed the same cycle in both releases. About 3 s after it had lowered the renditions, a relay restored them all. Video was then 500 ms late, and some was suspended.
- **Cause.** A quota also stops shards that wait for work, and they count that time as idle. They were 40 to 55% busy while the process used 95% of its quota, and the relay took that for spare CPU time.
- **Fix.** The CPU time of a second in which throttled shards are 85% busy is the quota. While a throttled relay uses 85 to 115% of that, its capacity grows by at most 6% a second.
- **Cost.** If a quota is raised but still throttles, viewers return at that rate until the use has grown by 15%. That narrows the rule that a relay under 75% busy restores everyone after 3 or 4 s. In the scenario, they returned about 2 s after the fault.
- **Tests.** `TestRelayThatExhaustsItsQuotaRestoresViewersGradually` failed without the fix, and `TestRaisedQuotaRestoresAllViewers` without its upper bound.

| Variant | Impaired with simulcast, seeds 801 to 803 | Failed seeds of the fleet simulation |
|---|---|---|
| a440b97 | **16.5**; 8.8; 13.5% | |
| Without the fix | 13.4; **19.2**; 12.2% | |
| Restore only if the predicted busy share is under 60%. That failed an existing test. | 6.8; 8.3; 11.2% | |
| The same, but only after a failed restoration | 14.9; 13.2; 14.2% | |
| Measure the quota in any second with late video, and prolong the rendition hold too | 9.1; 7.7; 4.5% | 3 of 768 |
| **The fix** | 8.1; 6.9; 4.2% | 0 of 768 |

These builds had the trace. Without it, the fix passed six new seeds on two machines, of which a440b97 failed three. Why the code after 0.3.0 failed more often is not known: the controller was the same, and a bisection found only noise.
[Renditions still alternate](renditions-alternate-near-quota.md) nearer the quota.

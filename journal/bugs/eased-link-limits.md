# The full-backbone tests passed only with one seed and an eased limit

**Found by** a model that reviewed the tests' history. At a third of the demand, 2 of 8 seeds failed. The policer's limit on load had been raised from 1.05 to 1.15.

**Causes.** An overloaded link limited its rate by what one interval of 100 ms had delivered. That is luck at a full buffer, and left the link of the largest
show 0.9 Mbit/s for a show of 1.5. Behind a policer, the loss fell below 55% while the demand was still too high, and the threshold then stopped at its margin of 1.5.
Each probe there also overshot, because no queue absorbs it.

**Fix.** The limit leaves room for the shows with eight times the threshold's audience. After an overload without a queue, moderate loss raises the threshold at
full speed and by up to 2.5, and it falls half as fast. Both tests now run 8 seeds, with a limit of 1.05.

| A third of the demand | Seeds | Impaired, mean and worst | Failures |
|---|---|---|---|
| Before | 8 | 34.7%, 42.7% | 2 |
| Room for four times the threshold | 10 | 34.6%, 37.9% | 0 |
| **For eight times** | 30 | 33.2%, 36.5% | 0 |

| Policer | Seeds | Median load, mean and worst | Impaired |
|---|---|---|---|
| Before | 8 | 1.08, 1.16 | 8.5% |
| A margin of 2.5 | 8 | 1.06, 1.10 | 8.5% |
| That, and a pacing gain of 1.2 | 8 | 1.05, 1.07 | 7.6% |
| That margin, and no fall above 2% loss | 8 | 0.99, 1.06 | 9.5% |
| That margin, and the slower fall | 8 | 1.00, 1.03 | 8.4% |
| The slower fall and the faster rise | 12 | 1.04, 1.10 | 7.2% |
| **All three** | 16 | 0.94, 0.99 | 9.8% |

**Cost.** Behind a policer, 1.3 points more of the viewers' seconds are impaired, and video returns about 1.4 times as late after it is lifted. Random loss within
15 s of a loss above 55% suspends audiences up to twice as large as before.

**Tests.** `TestFullBackboneKeepsTheLargestAudiencesPlaying`, `TestPolicerIsNotTakenForRandomLoss`.

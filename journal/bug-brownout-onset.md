# The brownout scenario often fails (open)

- **Found by** `brownout.toml` at `cores32`, in runs that alternated with a440b97 ([results](results.md#after-release-030)).
- **Symptom.** With simulcast, 13 to 25% of the seconds during the fault were impaired in six of seven runs, against a limit of 15%. a440b97 had 3 to 13%.
- **Traced so far.** These runs ended at second 36. Each cell has the impaired viewers in the fault's second second, and the impaired seconds with simulcast.

| Load tool and SDK | Relays | Seed 723 | Seed 722 |
|---|---|---|---|
| a440b97 | a440b97 | 1,700, 3.4% | 2,400, 11.8% |
| b84a548 | a440b97 | 1,800, 9.7%; 1,800, **20.3%** | 2,200, **15.6%** |
| a440b97 | b84a548 | 4,000, **20.3%**; 3,900, **19.5%** | 2,400, 10.3% |
| b84a548 | b84a548 | 3,700, **18.2%** | 3,500, **17.8%** |

The difference with seed 723 did not repeat. In three more pairs, the relays of a440b97 impaired 2,200, 3,200 and 4,100 viewers in that second, and the new ones 2,700, 4,000 and 2,300.
A bisection on that figure ended at a change of the configuration's parser. So it is noisy, and a regression is neither shown nor ruled out.
Later, impairments recur every few seconds with both releases, as they would if [renditions alternate](bug-renditions-alternate-near-quota.md).

- **Not reproduced in the fleet simulation.** Over eight seeds, it gives 10.3, 10.5 and 18.5% at 60, 50 and 42% of the CPU time, and a440b97 gives 10.7, 10.7 and 18.9%.
- **Test.** None but the scenario.

# Scenario runs at full scale

In order, on 32-vCPU virtual machines with other tenants. `cores8` ran on 8 of the vCPUs, up to four at a time. No run here had a safety
violation. "Invalid" means generator lag over 20 ms. generator-speed.md, forwarding.md, join-storm.md, crash-herd.md and
baseline.md have the runs that compared variants.

## During development

| Scenario | Scale | Status | Note |
|---|---|---|---|
| showtime | cores32 | invalid 4 times, pass, invalid | The last was a collection in the generator. |
| join-storm | cores32 | pass | |
| crash-herd | cores32 | invalid, partial, invalid, pass | Both invalid runs had a resume of 2 round trips. The partial run had lost its herd. |
| steady | cores32 | pass | |
| showtime, crash-herd, steady | cores8 | pass | |
| join-storm, split-ownership | cores8 | partial | Too few samples without pooling. |
| every-fault | cores8 | fail | Two TCP-only viewers stayed in TCP's backoff after a tunnel. A client now redials after 3.5 s of silence. |
| regions, operations | cores32 | pass | |
| large-region | cores32, cores32_dense | invalid | |
| join-rate | region_joins10000 | invalid | First frame p99 731 ms. |

## From the commit "Wait longer for a relay that has just taken a herd"

| Scenario | Scale | Status | Note |
|---|---|---|---|
| showtime | cores32 | pass 4 times | |
| join-storm | cores32 | pass | `answer_ms` p99 510 misses its goal of 500, as at cores8. |
| crash-herd | cores32 | **fail** once, pass 4 times | The failure was `resume_round_trips` max 2, among 6,281 resumes. Cause unknown. |
| split-ownership | cores32 | pass | |
| steady | cores32 | pass | Also three times at the commit before. |
| showtime | cores8, seeds 101, 201, 301 | partial; pass after the change below | |
| join-storm | cores8, seeds 101, 201, 301, 401 | pass, invalid, pass, pass | |
| crash-herd | cores8, seeds 101, 201, 301 | pass | |
| split-ownership | cores8, seeds 101, 201, 301 | pass | |
| steady, every-fault, other-links | cores8 | pass | |
| large-region, regions, operations | cores32 | pass | The longest recovery in the rolling restart was 32 ms, against a goal of 0. |
| join-rate | region_joins10000 | pass | |
| showtime with `--client whep --shrink 8` | cores8 | **fail** | `unanswered_pct` 0.119 against 0.1. |

The three showtime runs were partial because no viewer needed a resume, so `resume_round_trips` had no sample. Such a limit now
holds if viewers were disrupted, and all recovered without reconnecting.

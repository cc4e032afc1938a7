# Baseline

Commit `48171e456a1675ffdb96784c086b6a39a80835c7`, tag `baseline`: the first with tests of the whole job on real processes, and the last
before any work on CPU time. It already has parity on the first keyframe and two frames per send, which were tuned in simulation.

Three runs on an otherwise idle 32-core AMD EPYC, with each scenario on 16 cores:

| Scale `cores8` | |
|---|---|
| `showtime` first frame at 1,250 joins/s, p50 / p99 | 176 / 694 ms in each run |
| `showtime` viewers per core | 346, 339, 343 |
| `steady` viewers per core | 815, 822, 798 |
| Roofline at 7 packets per send, after each run | 2,035, 2,122, 1,807 |
| `steady` live delay p95 | 659 to 661 ms |

Its generator cannot drive `cores32`: see generator-speed.md. Later commits changed the resume request, so compare each commit with its own `liverelay-load`.

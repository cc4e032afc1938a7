# Real-time tests in parallel

**Problem.** `make test` took 25 minutes on 32 cores. The 229 e2e tests ran in one process: 151 at four at a time, and the others alone, because they drive a browser or measure
timing. They built three old releases eight times. 45 fuzz targets ran one after another, and no stage overlapped with real-time tests.

**Options.**

| Option | Verdict |
|---|---|
| A higher `-parallel` | Not tried. Those others would still run alone, and `t.Setenv` forbids parallel tests in one process. |
| Drop or shorten tests | Rejected: every check stays. |
| A process for each test, on all cores | Not tried. One browser's start or one mutant's build would delay every relay, and a test would meet other conditions in CI than on a laptop. |
| A process for each test, pinned to a group of four cores | Chosen. A group runs one test that used to run alone, or four that call `Parallel`. With fewer than eight cores there is one group, which is the old schedule. |

Each process gets a network namespace, so no test takes another's port or receives its packets. The namespace has a veth interface with a default route, because Chromium and libnice
gather no candidate on loopback. Without root it lies in a user namespace. Where that is forbidden, the tests share the network, and their port locks keep them apart.
A namespace cannot download modules, so the runner builds the programs and the old releases first. Those stay in the user's cache directory.

**Results,** one run each, while other work used some of the same cores. Both had 224 passes, no failure, and the same 5 skips (GStreamer, Firefox and a measurement).

| e2e stage | Tests | With builds | The longest test |
|---|---|---|---|
| 32 cores, in the order of the files | 212 s | 248 s | 95 s, which started last and ran alone for about 50 s |
| 16 cores, the longest first | 262 s | 315 s | 98 s |

Half the cores cost only a quarter more time, and the cores were idle for 70% of the first run's second half. So from 16 cores on, `scripts/run-test-stages.sh` gives one half to the e2e and race
tests that need real time, and the other to the linters, fuzzers, cross-compilers and package tests. The gains of that overlap and of concurrent fuzzing were not measured by themselves.

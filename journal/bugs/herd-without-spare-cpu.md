# A herd recovers slowly if the other relays have little spare CPU time (open)

- **Found by** `crash-herd.toml` at `cores32`, after [the first fix](crash-herd.md), on a slower machine (884 viewers per core).
- **Symptom.** Recovery p99 was 2,863 ms with a full herd and 3% steal time, against a limit of 2,000. a440b97 had 2,864 ms.
- **Cause.** In that run's records, nearly all slow viewers resumed once and were not refused. They got 40 to 410 kB in the next second, where the show needs 250.
  - The machine was saturated. In a profile of another run, the generator took 17 to 18 cores and the relays 12, which is about 1.4 times their usual use. Handshakes and backlogs must fit into the difference.
  - Slow links resumed late: after a median of 906 ms at a round trip of 200 ms, against 250 ms in passing runs. The crashed relay had probably sent overload hints, which lengthen the silence timeout and rule out a speculative resume.
- **Control.** With `--gro`, which makes the generator's sockets cheaper, the same build passed twice on that machine: 1,675 and 1,101 ms.
- **Failed attempts.** Recovery p99 in ms. The machine's steal time rose during the last runs, and their herds had only 1,200 to 2,200 viewers (in parentheses).

| Change | Seeds 625, 626, 627 |
|---|---|
| A speculative resume in spite of a hint | 2,499; 1,885; (1,420) |
| That, and four bursts of credit for a late poll | 2,495; 2,604 |
| That, and a late shard's new viewers capped at 1.5 times real time | (4,381); (2,538); (1,413) |

The first may help, but does not meet the limit, and adds resumes when relays are overloaded. None is applied.

- **Test.** `TestKnownIssueSlowHerdWithLittleSpareCPU` is expected to fail with 1.4 times the herd's usual CPU time.
  21 to 23 of its 24 viewers are frozen after the limit. Its control, `TestHerdRecoversWithSpareCPU`, has 5 times the CPU time.
  Both count freezes, as `recovery_ms` does. They first counted stalls, and the control then failed 4 of 881 runs: in both traced runs, a player without any freeze had fallen 20 ms behind while it refilled its buffer.

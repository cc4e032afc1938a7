# The crash herd missed its recovery limit

- **Found by** `crash-herd.toml` at `cores32`, which failed 7 of 9 valid runs.
- **Symptom.** Recovery p99 was up to 3,555 ms, against a limit of 2,000.
- **Cause.** In a failing run's records, the slowest 1% were not the refused viewers. They had round trips of about 200 ms and two admitted resumes; a run had 617 to 776 such pairs.
  A busy relay may hold a resume for 750 ms. The SDK resumed elsewhere sooner, which discarded the backlog that the first relay had begun to send, and doubled the relays' work.
  Meanwhile every waiting viewer probed three relays per round.
- **Fix.** A second resume waits for RTT + 750 ms, and each round has one probe until then. A speculative resume waits if probes are answered late.
  A busy shard admits up to 32 resumes per step. See also [the refused ticket](refusal-spends-ticket.md).
- **Failed attempts.** The SDK's timers alone gave 1,918 and 1,993 ms. Smaller poll batches, and all processors from the first probe, gave no clear gain.
  The first version restarted the 750 ms whenever the link seemed to return. A model that tested the SDK showed that sparse answers then kept a viewer at a relay that had just died. The deadline now moves once.
- **Cost.** If the relay of a pending resume dies too, the viewer waits for RTT + 750 ms before it tries another.
- **Tests.** `internal/native/viewer/herd_test.go` and `internal/relay/shard/herd_test.go` fail without the fix, and `TestResumeAtARelayThatHasJustDiedIsReplaced` with its first version. [results](../results.md) lists the runs.

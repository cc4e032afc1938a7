# The standby test counts a correct resume on a starved machine

**Found by** one run of `TestStandbyReplacesKilledOrigin` on a busy machine, with one reconnection and no missing frame.

**Repetition.** It passed 25 of 25 runs at load averages of 12 to 44 on 8 cores. On one core, at niceness 7 beside four or five busy loops, 2 of about 17 runs failed in that way.

**Cause.** In both, the viewer's relay was silent for 150 ms while the other two answered, and the viewer resumed. In the second, the kernel's `schedstat` showed three waits of about 100 ms for a CPU
by relays' threads during that silence. We did not record which relays they were.
A viewer waits 340 ms for its relay only if its buffer allows that. The test's viewers play at a fixed speed, and start with 250 ms of buffer after a join at the show's start or a change of host.
Waiting would have frozen the picture after a crash, so the resume follows [the protocol](../../docs/protocol.md), and the standby is not its cause.

**Change.** None to the product or to the test's limits. The test needs relays that never wait about 150 ms for a CPU. A failed test of `e2e/cascade_test.go` now prints each viewer's events, with the cause of each recovery.

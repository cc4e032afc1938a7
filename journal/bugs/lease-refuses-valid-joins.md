# Without a store quorum, a relay refused valid joins for up to 6 s

- **Found by** a model that tested the fixes of the replicated logs: for 5.1 to 5.7 s after a partition with two stores down, and for 3.5 s after a region's only relay had lost all other nodes.
- **Cause.** The lease always waited for stalled connections to be replaced, also when the nodes had answered or refused the connection.
- **Fix.** A refused connection counts as an answer, and a relay renews its lease once most of the nodes that it has asked have answered.
- **Cost.** None measured. A relay whose calls all time out still refuses for about 3.5 s: it cannot tell that from a short partition, behind which a revocation may have been confirmed.
- **Tests.** `TestMemberWithoutAQuorumAdmitsSoonAfterAnIsolation` and `TestDeathOfAllOtherNodesInterruptsNoAdmission` in `internal/cluster/replicated`. Both failed without the fix.
  `TestSilenceOfAllOtherNodesInterruptsNoAdmission` shows the remaining refusals as an expected failure. They last 4.5 s in that simulation.

## Why no fix is possible
No node has answered a relay for 4 s, and a viewer joins. In one history all other nodes are down, and the token is valid. In the other the relay is in a partition of 6 s, and the others have just confirmed that token's
revocation after waiting 3 s for the relay. They cannot wait for ever, because it may be dead. The relay has received the same in both, so it either refuses a valid join or [admits a revoked one](stale-relay-admits.md).
`TestSilenceOfAllOtherNodesInterruptsNoAdmission` and the short partition of `TestMemberThatMissedAnEntryCatchesUpBeforeItAdmits` are these two histories. The relay refuses, because a retry-after costs the viewer only a delay.

# A replaced encoder stopped its successor after a long partition

**Found by** a model that tested the fixes of the hosts' order.

**Symptom.** A second host replaced the first beyond a partition of 66 s. When the link returned, the first encoder got 410, reconnected as OBS does, and took the show in 3 of 3 shows. Its successor got 410.

**Cause.** The minute in which a replaced token waits ran from the replacement, which the encoder's origin learned of only after that minute.
[The rule for an encoder that restarts beyond a partition](bug-ended-host-stops-next-show.md) also did not apply if that encoder had once replaced its successor's token, however long ago.

**Fix.** An origin that stops its host for a replacement of over 7 s ago starts the minute again. If two leaders list each other's token, the later replacement holds.

**Cost.** After such a partition, the replaced token waits for a further minute.

**Tests.** `TestReplacedEncoderWaitsAfterALongPartition` and `TestReusedTokenBeyondAPartitionOutranksARestartedEncoder`. Both fail without the fix.

**Open.** If the second host starts over 16 s into the partition, the first one's record has expired there, and its token is not listed. An encoder that restarts with it then stops the second host when the link returns.
`TestHostThatStartsLateInAPartitionOutranksARestartedEncoder` is an expected failure; the case has not run on real processes. Untried: also list the token of a record that has expired without an end.

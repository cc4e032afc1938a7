# A replaced encoder stopped its successor after a long partition

**Found by** a model that tested the fixes of the hosts' order.

**Symptom.** A second host replaced the first beyond a partition of 66 s. When the link returned, the first encoder got 410, reconnected as OBS does, and took the show in 3 of 3 shows. Its successor got 410.

**Cause.** The minute in which a replaced token waits ran from the replacement, which the encoder's origin learned of only after that minute.
[The rule for an encoder that restarts beyond a partition](ended-host-stops-next-show.md) also did not apply if that encoder had once replaced its successor's token, however long ago.

**Fix.** An origin that stops its host for a replacement of over 7 s ago starts the minute again. If two leaders list each other's token, the later replacement holds.

**Cost.** After such a partition, the replaced token waits for a further minute.

**Tests.** `TestReplacedEncoderWaitsAfterALongPartition` and `TestReusedTokenBeyondAPartitionOutranksARestartedEncoder`. Both fail without the fix.

## A second host that starts late

**Symptom.** The second host started 25 s into the partition, and the first encoder then restarted. When the link returned, the second host got 410 in 3 of 3 shows on real processes.

**Cause.** The first host's record had expired on the second one's side after 16 s, and only a live record's token was listed.

**Fix.** The token of a record that has expired without an end is listed too. The second host then kept 3 of 3 shows.

**Cost.** A host whose relay has crashed now also counts as replaced by the next host, so its token waits for a minute from that host's start.

**Tests.** `TestHostThatStartsLateInAPartitionOutranksARestartedEncoder`, which fails without the fix, and `TestTokenOfAHostThatHasLeftDoesNotCountAsReplaced`.

**Regression.** At first a reconnection listed the expired record's token too. A replaced host that reconnected beyond a partition then stopped a later host with that token, in 3 of 3 shows. Only a first connection lists it now, and the later host kept 3 of 3. `TestReconnectionBeyondAPartitionDoesNotReplaceTheTokenOfAnExpiredRecord` fails without that.

## Both hosts start during the partition (partly open)

**Symptom.** As above, in 3 of 3 shows on real processes.

**Cause.** The second host's side has no record of the first token, so it cannot list it.

**Fix.** A record states when its token's preceding connection started and ended. A host that started between those times, and within the minute before the restart, outranks it. The second host then kept 3 of 3 shows.

**Cost.** Two optional fields in a record. A node that drops them leaves the earlier behavior.

**Tests.** `TestSecondHostOfAShowThatStartsInAPartitionOutranksARestartedEncoder`, which fails without the fix, `TestSecondHostWinsAfterBothEncodersRestartInAPartition` and `TestFirstEncoderWinsIfItRestartsAfterAMinuteInAPartition`.

**Open.** A record describes only one preceding connection: `TestSecondHostOutranksAnEncoderThatRestartsTwiceInAPartition` is an expected failure. The rule also excludes a second host that has restarted, and a reconnection of either host, whose start is not the time of a replacement. The stated end can be a few seconds early.

## A wait of more than a minute (open)

A drain alone does not start the minute again: see `TestPlainDrainKeepsTheReconnectWindow`. On real processes, a replaced token took over after 65 s although the origin had drained meanwhile. Three things do start it again:

- A replacement that arrives late, as above.
- The drain of a relay [at which such a host waits](waiting-host-wins-in-upgrade.md). In both cases an encoder's own reconnection looks like an operator's choice, and would stop the leader.
- A further replacement within the minute, as in a440b97, because a record has one age for all its tokens.

`TestDrainWithAWaitingHostKeepsTheReconnectWindow` and `TestFurtherReplacementKeepsTheReconnectWindow` are expected failures. No fix was attempted.

A crashed relay looks like one that is cut off. So its host's token waits behind the next host even if the show has ended in between, as a model that tested the fix showed in 4 of 4 shows.
We kept the fix, because the old error stopped a host for good. `TestTokenOfAShowThatEndedWithItsRelayDoesNotCountAsReplaced` is an expected failure.

If the second side's relays restart during the partition, they take the record from the show log, and do not list its token. The second host was then stopped in 3 of 3 shows. No fix was tried, and no test shows it.

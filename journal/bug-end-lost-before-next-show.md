# An operator's end gave no event if the next show started first

**Found by** a model that checked a record of requests under faults.

**Symptom.** The origin's region had no gateway, and the next show started 3 s after `/end`. The backend saw a change of host instead of an end.

**Cause.** Another region waits 10 s before it reports an end, and the next generation replaced the one that was waiting. The directories' [earlier hosts](bug-no-gateway-no-event.md) carried no token time, and were not handed over at all while the show was live.

**Fix.** If an end covers one host's token and not the next one's, a gateway reports it between their sequences, also from the directory's earlier hosts.

**Cost.** If the origin's region has sent the end and the other has not copied it yet, `show.ended` arrives under two sequences.

**Tests.** `TestOtherRegionReportsAnOperatorsEndRightBeforeTheNextShow` and `TestGatewayReportsAnOperatorsEndFromBeforeItsStart`.

## Several ends that no gateway saw (open)

**Symptom.** After two ends without a gateway, the backend gets `show.host_reconnecting` for the first, and `show.ended` only for the second. Its final state is right.

**Cause.** The revocations hold only a show's latest end.

**Not tried.** Keeping the earlier ends, in the revocations or with the directories' earlier hosts.

**Test.** `TestGatewayReportsEachOperatorsEndFromBeforeItsStart` is an expected failure. Its simulation models the revocations as one end time per gateway, so a fix must extend that model too. It was not run on real processes.

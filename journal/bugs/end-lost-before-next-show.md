# An operator's end gave no event if the next show started first

**Found by** a model that checked a record of requests under faults.

**Symptom.** The origin's region had no gateway, and the next show started 3 s after `/end`. The backend saw a change of host instead of an end.

**Cause.** Another region waits 10 s before it reports an end, and the next generation replaced the one that was waiting. The directories' [earlier hosts](no-gateway-no-event.md) carried no token time, and were not handed over at all while the show was live.

**Fix.** If an end covers one host's token and not the next one's, a gateway reports it between their sequences, also from the directory's earlier hosts.

**Cost.** If the origin's region has sent the end and the other has not copied it yet, `show.ended` arrives under two sequences.

**Tests.** `TestOtherRegionReportsAnOperatorsEndRightBeforeTheNextShow` and `TestGatewayReportsAnOperatorsEndFromBeforeItsStart`.

## Several ends that no gateway saw

**Symptom.** After two ends without a gateway, the backend got `show.host_reconnecting` for the first, and `show.ended` only for the second. Its final state was right.

**Cause.** The revocations hold only a show's latest end.

**Fix.** When a directory adds an earlier host, it stores the time of the end that covers that host's token and not the next one's. A gateway reports that end, always below the next host's events.
The directory reads the revocations without `IsShowEnded`, which can extend an entry.

**Cost.** One optional field, which earlier releases ignore. A directory of an earlier release, or one that learns of an end only after the next host's start, stores no time. The gateway then uses the latest end as before.

**Tests.** `TestGatewayReportsEachOperatorsEndFromBeforeItsStart` and `TestGatewayReportsEachOperatorsEndAfterALoggedStart`, which fail without the fix. The simulation now passes an end to the relays too.
On real processes, 3 of 3 shows lost their first end before the fix, and none after it.

# After a partition, an ended show's host stopped the next show

**Found by** a model that checked a record of requests.

**Symptom.** An operator ended a show while its region was cut off, and started the next in another. The first encoder restarted with its ended token. When the link returned, the next show's host got 410 in 4 of 10 shows.

**Cause.** The first encoder was the later host, and its announcement could arrive before its region had the end. The order of hosts ignored ends.

**Fix.** A host that no end covers outranks a record that one covers, and becomes its leader at a reconnection. It raises its rank and start time too, so that an origin without the end yields.

**Cost.** One new generation, so the backend can have `show.ended` as the highest event for about a second.

**Test.** `TestEndedHostBeyondAPartitionDoesNotStopTheNextShow`, which fails without the fix.

## Without an end

The same model found that a replaced encoder which restarted beyond the partition also stopped its successor, in 4 of 4 shows. A leader now outranks, in the same way, a host that started within a minute of its token's replacement.
That host gets 410 instead of waiting. `TestReplacedTokenBeyondAPartitionWinsOnlyAfterAMinute` fails without the fix.

# A join retried one refusing relay forever

**Found by** a model that tested the viewer SDK. With one of three entries restarted while cut off from the other nodes, 17 of 48 viewers
had no frame in 30 s.

**Cause.** Each refusal rebuilt the targets as the alternates, the refusing relay and the entries, and started at the first. Without
alternates that was the refusing relay, which answered before any hedge. Two relays that name only each other, or dead alternates, held a
join in the same way. The pass's other relays were dropped too.

**Fix.** A relay that has answered `retry_after` goes last. The first refusal without alternates leads to another entry at once, and after
each wait the join starts at the address that it has tried least recently.

**Rejected.** Trying every entry before each wait would multiply the requests to a full region. Always waiting first would cost up to 1.5 s
beside a healthy entry.

**Cost.** In a region that is completely full, each join makes one more attempt.

**Test.** `TestJoinLeavesRefusingEntries`.

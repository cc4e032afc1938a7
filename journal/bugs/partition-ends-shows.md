# Each side of a partition ended the other's shows

**Found by** a model that checked a record of requests under faults.

**Symptom.** After 90 s of partition, the highest `sequence` of each live show was `show.ended`, although both regions reached the backend.

**Cause.** Only the side that inferred an absence spoke. It cannot stay silent, because a dead region looks the same to it.

**Fix.** The side that hears the origin repeats its event above every sequence that the other side can infer, at most 13 s after the partition begins. The other side's first event comes after 22 s or more. Within one region it can come first, but its end cannot. The other side repeats its end after 4 minutes, and then after three times as long each time. The origin's side repeats first, after half of each delay.

**Failed attempt.** One `show.live` per partition left a show live for good if its region died afterwards. No fixed number of events works: the other side gets the same messages whenever that death occurs, so it must speak again after any time.

**Cost.** A backend still receives `show.ended` during a partition, with a lower sequence. The death of a region or machine with a gateway gives up to six repetitions of each end, and with two regions up to seven of each `show.live` in the other. If the origin's side dies during a partition, the end takes up to six times as long as the partition had lasted, and at least 4 minutes from its start.

The repetitions [also survive a restart of all gateways](forgotten-end-repetition.md).

**Tests.** `TestOriginsSideOfAPartitionHasTheHighestSequence` and `TestSideThatDiesDuringAPartitionGetsItsEnd`.
`TestPartitionSendsNoEndOfALiveShow` shows the `show.ended` as an expected failure.

## Why no fix is possible

Take two regions, and a show whose origin is in the first. In one history the first region dies. In the other, only the link between them fails at that moment.
The second region receives the same messages in both: none from the first, and status 2xx from the backend, whose answers carry nothing else.
In the first history it must send `show.ended`, as [the backend's guide](../../docs/backend.md#webhooks) promises. So it sends that event in the second too. Only the sequence can mark it as outdated.

# A few resumes counted two round trips (open)

**Found by** a model that ran the [full-size scenarios](../full-size.md): 15 of 128,281 resumes, later 1 of 10,882, and at most 252 of 185,516 in a [collapsed run](../big-night-audit.md#resume_round_trips), where one counted six. Those results hold no packets, so their cause is still unknown.

**How the metric becomes 2.** The generator must capture a reply to the resume, and then a check that reaches that relay before the first SRTP packet that follows the approval.
If a keepalive comes before the check, the resume is excluded instead. By reading, the relay writes media or a keepalive in the same step as its approval, and never waits for the check. That leaves four ways:

| Way | At fault | Evidence |
|---|---|---|
| A relay refuses one copy and admits another. The refusal counts as the reply, and a check of [another connection](../crash-herd.md#two-resumes-at-one-relay) as the second request. | The generator | Scripted packets |
| Media is captured before the approval, and is not counted. That needs reordering, or a lost approval, between the machines. | The generator | Scripted packets |
| The first packets are lost or delayed between the machines. Only drops at the generator's socket are excluded. | The test's network | By reading |
| Without GSO, the approval and the first packet are two sends, and the relay's thread can be preempted between them. | The relay | By reading |

**Not reproduced in a simulation.** We temporarily attached the generator's observer to each viewer's link in the fleet simulation. Nine herds with 1 to 2.5 times the crashed relay's CPU time,
and seeds 1 to 12 of the random faults (seed 8 did not finish in the time allowed), gave 713 resumes with media. 615 counted one round trip. The other 98 began with a keepalive, and so are excluded; they were not traced.
That simulation never splits a send, and has no network between a relay and the capture, so it could have shown only the first way.

**Not tried.** Counting only the checks of the approved connection, and media from before the approval. A run on several machines must then show whether any case remains.

**Test.** `TestResumeWithImmediateMediaCountsOneRoundTrip` has an expected failure for each miscount.

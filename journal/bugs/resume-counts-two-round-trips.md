# A few resumes counted two round trips (open)

**Found by** a model that ran the [full-size scenarios](../full-size.md): 15 of 128,281 resumes, later 1 of 10,882, and at most 252 of 185,516 in a [collapsed run](../big-night-audit.md#resume_round_trips), where one counted six. Those results hold no packets, so their cause is still unknown.

**How the metric becomes 2.** The generator must capture a reply to the resume, and then a check that reaches that relay before the first SRTP packet that follows the approval.
If a keepalive comes before the check, the resume is excluded instead. By reading, the relay writes media or a keepalive in the same step as its approval, and never waits for the check. That leaves four ways, of which the first two are fixed:

| Way | At fault | Evidence |
|---|---|---|
| A relay refuses one copy and admits another. The refusal counts as the reply, and a check of [another connection](../crash-herd.md#two-resumes-at-one-relay) as the second request. | The generator | Scripted packets |
| Media is captured before the approval, and is not counted. That needs reordering, or a lost approval, between the machines. | The generator | Scripted packets |
| The first packets are lost or delayed between the machines. Only drops at the generator's socket are excluded. | The test's network | By reading |
| Without GSO, the approval and the first packet are two sends, and the relay's thread can be preempted between them. | The relay | By reading |

**Not reproduced in a simulation.** We temporarily attached the generator's observer to each viewer's link in the fleet simulation. Nine herds with 1 to 2.5 times the crashed relay's CPU time,
and seeds 1 to 12 of the random faults (seed 8 did not finish in the time allowed), gave 713 resumes with media. 615 counted one round trip. The other 98 began with a keepalive, and so are excluded; they were not traced.
That simulation never splits a send, and has no network between a relay and the capture, so it could have shown only the first way.

**Fixed in the generator.** It now counts only the checks of the approved connection, and media from before the approval. It had also taken a deadline's timing packet for media, so that the metric could not exceed 1 in such shows.

**What remains.** `TestFirstMediaPacketDirectlyFollowsFirstResumeReply` shows that the relay sends its first packet with the approval. A count of 2 therefore needs that packet to be lost or late before the capture, and a count of 6 the same
at a relay without the show's media. The generator cannot detect such a loss, because the first sequence number is random. No run on several machines has followed the fix.
On one machine, all 1,654 resumes of three small herds counted 1, among them 317 on a single core, where relays refused for lack of CPU time.

**Tests.** `TestResumeWithImmediateMediaCountsOneRoundTrip` and `TestTimingDoesNotHideASecondRoundTrip`.

# Restarts gave one session's stream to eight addresses

**Found by** a model that checked the core's promises. A modified client restarted every 150 ms from the next of 8 addresses, each with its
own continuation, and got 7.97 streams under a limit of 1. The guarantees also admitted that a shared token got 4 streams for 20 s, and that
the count restarted when its relay failed.

**Cause.** Only a resume reported its backlog. The remaining bound was twice the bitrate of the highest rendition, which is 16 streams of
the lowest.

**Fix.** The sender adds up the duration of the frames that it starts. Under a session limit, a connection that is 8 s ahead of 1.15 times
real time cannot restart from another address, and each new peak of that excess counts for the subject. Two relays count each subject.
Sessions beyond twice the limit have a grace period of 3 s in place of 8 s.

**Rejected.** Reporting each restart's requested backlog would charge a viewer with a one-way outage for media that was never sent, and
would miss a rewind that follows the move.

**Cost.** Twice the reports. An honest viewer beyond the 8 s resumes in place of restarting. Any number of sessions still play for up to 5
s, and twice the limit for up to 10 s: until then, a second device looks like one that is replacing its own session.

**Test.** `TestRestartsRepeatLittleMediaUnderASessionLimit` (12.8 streams before), `TestSharedTokenIsSoonReducedToTwoSessions` and
`TestEvictionReachesEveryRelayInTimeAfterACounterFails`.

**Failed attempt.** Without any grace period beyond twice the limit, `TestSharedTokenNeverHasMoreThanTwoSessions` passed. But under a limit of 2, a phone that swiped or rejoined twice a second then stopped the subject's other device.
A report at each session's end would not prevent that if the phone's leaves are lost: for 5 s, such a session looks like that of a client that receives and sends nothing.

**A second failed attempt.** A retry-after for each session under 3 s old with twice the limit of newer ones spares the established device, and would cut the 5 s to the next report.
But under a limit of 2 it closed a session within the limit when one device started while another swiped (`TestOneDevicePerAllowedSessionIsNeverClosed`).

# A cap on sessions per subject

## Problem
One account should not play on any number of devices, and its sessions land on different relays.

## Options
None was timed; the first two fail on the design's own terms.

| | Why not, or what it costs |
|---|---|
| Count in the ticket store at admission | Puts the store on the join's critical path, and joins must work without a quorum. |
| Count at each relay | A cap of 2 becomes 2 per relay. |
| Report to one relay per subject, which names the sessions to close (chosen) | An extra session plays for up to 12 s. |

The state is soft: each relay reports its playing sessions every 2 s, so a dead relay needs no clean-up. A new session does not count
for 8 s. Without that, a phone that vanished and joined again would count twice, and close the account's oldest session on another device.

## The grace period belongs to the subject
In 0.2.0 each session had its own 8 s, and got them again after 6 s without a report. With a limit of 1, eight viewers got 6.5 streams by pausing
every 7 s, and 6.9 by resuming four sessions each in turn. Joins with a pass that were padded and never finished gave 7.8.

| Option | Verdict |
|---|---|
| One grace period per subject, used up while too many sessions count | A closed session counts for 3 s, so a swiping phone would close the television. Not built. |
| The same, with a report at each session's end | Viewers can still take turns: a join delivers up to 2 s of cached video in 100 ms, and the newest session always wins. Not built. |
| A rate limit on joins | No rate admits swiping and excludes a join for each GOP. Not built. |
| Add up the subject's media time (**chosen**) | See below. |

A report adds the time since the session's previous one, so a closed session adds nothing more. A resume adds its backlog. A join adds 3 s only if the
subject had the same show in the last 10 s, which tells taking turns from swiping. 1.15 s per second and allowed session are free. Up to an excess of 24 s, the
rules are those of 0.2.0. Beyond it, there is no grace period, and a start that would add to the excess is itself closed.

| Eight viewers, limit 1, 5 minutes in `TestSubjectGetsAboutOneStreamPerAllowedSession` | Streams |
|---|---|
| Pause and resume every 7 s | 0.70 |
| Four sessions each, in turn | 0.82 |
| Rejoin every 7 s | 0.96 |
| Rejoin for each GOP | 0.83 |
| Resume for each GOP | 0.07 |

The price: an honest viewer who returns to the same show about ten times within seconds got `session_limit` for a few seconds.
[It now gets a retry-after](bugs/session-limit-only-device.md).

Early media and prepared connections have no session, and their keyframe has left before a report could be answered. Each relay limits them by itself.
A client can multiply that quota by the number of relays, but gets only the newest keyframe each time: early media no longer follows a continuation.

## Limits
The cap is per region. A client can also forward what it receives, which no relay can prevent.

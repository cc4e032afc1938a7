# A paused node brought an ended show back

**Found by** a model that tested storage and replication, and a review of the ages in records.

**Symptom.** After an origin's pause of a minute, `/audience` went from `ended` to `host_reconnecting`. In the simulation, a paused replica made it `live`, and an origin whose host had moved on sent `show.live`.

**Cause.** The origin extended its record, and raised its generation, for a connection without media. After the close, its own heartbeats extended the record again. A paused receiver took the lifetimes in queued announcements as current.

**Fix.** Frames in the second after a pause are no sign of life, and an expired record stays so until the host sends. Only a sending host exceeds the generation of one who has gone. All announcements of a generation state the age of its start, so one that puts the start later has waited for the difference, which is subtracted. A constant delay over several refreshes is a slow or suspended clock instead, and is accepted: otherwise a suspended machine would end its live shows.

A rerun of the script showed a rest: an origin that resumed within 2 s of the end knew of its host for that much longer than it had announced, so the state went back for that time. An origin now takes 5 s off a record that has expired during its pause.

**Cost.** Viewers on that origin can get the end up to 5 s early. After a pause of over 16 s, other relays get a live host 1 s later. The messages are unchanged.

**Tests.** `TestPausedNodeDoesNotReviveAShow`, `TestResumedOriginDoesNotExceedTheGenerationOfItsFormerHost`, `TestDelayDoesNotExtendARecord` and `TestOriginWithAWrongClockStaysLive`.
`TestOriginThatResumesRightAfterTheEndDoesNotReviveItsShow` fails without the last change.

# The session limit stopped a user's only browser after several reconnections

**Found by** a model that tested the viewers. It was a regression of [player-misses-close-reason](player-misses-close-reason.md).

**Symptom.** Under a limit of 1, a player recovered five times with its pass while it reached no gateway. It stopped with `session_limit` once HTTP worked again.

**Cause.** Its silent sessions used up the subject's excess media, so one was evicted by its own successor after 3 s. The repeated DELETE of that session got 410, which stopped the player.

**Fix.** The player ignores that reason from 2.5 s after the successor has connected. The successor states its age, so the limit closes it if another device plays.

**Failed attempt.** The time first ran from the start of the attempt. A model that tested this showed that an outage of 4 s then hid a real eviction. The second stream used up the subject's excess,
and after further faults the newer browser reconnected up to 12 times a second.

That loop was possible whenever the excess was used up. The player now [backs off](browser-rejoins-without-backoff.md) after sessions that connect and are closed at once.

**Cost.** An evicted player whose DELETE is that late plays for about 17 s more.

**Tests.** `TestPlayerIgnoresALateEvictionOfItsPreviousSession`. `TestPlayerStopsForAnEvictionAfterASlowReconnection` fails with the attempt.

# The session limit stopped a user's only browser after several reconnections

**Found by** a model that tested the viewers. It was a regression of [player-misses-close-reason](bug-player-misses-close-reason.md).

**Symptom.** Under a limit of 1, a player recovered five times with its pass while it reached no gateway. It stopped with `session_limit` once HTTP worked again.

**Cause.** Its silent sessions used up the subject's excess media, so one was evicted by its own successor after 3 s. The repeated DELETE of that session got 410, which stopped the player.

**Fix.** The player ignores that reason from 3 s after the successor's join. The successor states its age, so the limit closes it if another device plays.

**Cost.** An evicted player whose DELETE is that late plays for about 17 s more.

**Test.** `TestPlayerIgnoresALateEvictionOfItsPreviousSession`.

# A browser player that lost the close notice ignored the reason

**Found by** a model that tested the browser clients.

**Symptom.** An evicted player came back as the newest session, and the newer device was stopped. After an end, a player posted 9 to 11 offers in 17 s, each answered with 410.

**Cause.** The reason travels in one `close_notify`. The player discarded the 410 of its `DELETE`, and ignored every refusal while its old connection might recover.

**Fix.** 403 and 410 stop it at once. It repeats the `DELETE` of its previous session until that is answered, for about 7 s, and stops on 410. That is before the new session counts toward the limit.
Asking before the new session starts was rejected: a join with a pass needs no gateway, and a dead relay would delay every recovery.

**Cost.** Such a player may play for a round trip more. After a relay's crash, each of its players sends a few more requests.

**Test.** `TestPlayerLearnsOfTheEndWithoutTheNotice`.

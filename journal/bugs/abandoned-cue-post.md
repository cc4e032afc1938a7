# An abandoned post made its cue's ID answer 503 for 12 hours

**Found by** a model that tested the fixes of cues and revocations.

**Symptom.** The backend disconnected, or the gateway died, between a post's reservation and its write. Other contents for the ID then got a 503 that blamed the stores.

**Cause.** The post ran under the request's context. A store took a reservation of any age for a running post, and the last retry's timeout replaced that answer.

**Fix.** A post finishes although its caller has gone. A reservation older than 10 s gives other contents a final 409, and the same content still succeeds. A 503 names the concurrent post.

**Rejected.** Freeing the ID: a store that is down may hold the cue, and viewers may have fired it. Writing the reserved cue: its post may have been refused, and its release lost.

**Cost.** That 409 means that another content may be stored, not that it is.

**Tests.** `TestAbandonedPostGivesAnotherContentAFinalAnswer` and `TestCueIsStoredAlthoughTheCallerHasDisconnected`.

# A crashed host's show stayed live for 30 s

**Found by** a model that tested the backend API.

**Symptom.** It ended after 90 s instead of 60.

**Cause.** The origin extended the record until the session timed out, and the absence began only then.

**Fix.** The record says when the host has sent no media for 5 s, and for how long it may have been gone, at most the session's 30 s. So a connected host never ends its show. Webhooks and `/audience` date the absence from that.

**Failed attempt.** At first a gateway of another region ended a silent host's show, because it had heard of the silence once and did not watch it. An absence now needs an answer from the last 3 s.

**Cost.** A new field in the record. A silence of 5 s now gives `show.host_reconnecting` and `show.live`, at most 200 times in one connection.

**Tests.** `TestCrashedHostsShowEndsAfterAMinute` and `TestSilentHostThatStaysConnectedDoesNotEndItsShow`.

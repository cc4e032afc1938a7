# `retire` voided a live host's admission

**Found by** a model that tested the operator's tools.

**Symptom.** A host with an expired token that did not renew between `activate` and `retire` got 401 at its next reconnection.

**Cause.** An admission lasts an hour, and its tag derives from the node secret. The prescribed wait before `retire` covered only tickets.

**Fix.** The printed and documented wait is the longer of that hour and the tickets' lifetime. Nodes cannot keep accepting the old tag, because `retire` must end all that a leaked key can sign.

**Cost.** A rotation takes an hour. An operator who retires a leaked key at once accepts that such hosts need a new token.

**Test.** `TestActivatePrintsAWaitThatCoversAdmissions`.

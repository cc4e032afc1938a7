# One foreign entry and a short outage ended a viewer

**Found by** a model that tested the viewer SDK. `Run` returned `ErrUntrusted` after 2.1 s, with the right root key.

**Cause.** The join counted failed certificates, so one address of another deployment reached the limit of 8 by itself.

**Fix.** The join records which addresses have failed. It stops when those are most of one region's entries in their address family, and at
least two unless the document has only one.

**Rejected.** Never stopping for a minority would strand an app that relies on `ErrUntrusted` to fetch a new document.

**Cost.** An outdated root key in a document whose entries are mostly dead looks like a foreign entry during an outage. `RefreshBootstrap`
resolves that at once. A viewer without it gets `ErrUntrusted` after 2 minutes in which only untrusted relays answer.

**Test.** `TestForeignEntryDoesNotEndAJoinDuringAnOutage` and `TestUntrustedMinorityEndsOnlyAJoinThatCannotRefreshItsTrust`.

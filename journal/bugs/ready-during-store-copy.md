# A returning relay admitted revoked tokens while it copied the stores

**Found by** a model that tested the operator's procedures.

**Symptom.** A lone relay lacked 200,000 revocations. It was ready after 1.5 s with half of them, although all stores were healthy.

**Cause.** A starting node took an unfinished copy for the stores' absence, and relied on its own disk.

**Fix.** It relies on disks only while no copy of a store is in progress.

**Cost.** A store that becomes silent during its copy delays such a start by up to 8 s.

**Test.** `TestLoneMemberFinishesCopyingTheStoresBeforeItUsesItsDisk` failed without the fix.

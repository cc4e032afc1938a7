# A restored or missing key file split the deployment

**Found by** two models that tested the operator's tools.

**Symptom.** With `root.key` from a backup, `keys` stopped the video between regions. A rotation without a region's file blocked all later ones. A region file that was generated again left its relay outside gossip. `doctor` passed.

**Cause.** `root.key` and each region file hold the node secret, and nothing compared them. A glob chose the regions. `doctor` checked TLS, which uses neither secret.

**Fix.** `rotate`, and `generate` for a new region, first compare all files, and `root.key` lists each region's revision. A running node refuses an older file whose keys its own do not accept. `doctor` compares fingerprints of the secrets.

A refusal alone would leave an operator with only an old backup unable to renew any certificate. Files of earlier releases do not say which of two is newer, so repair is explicit: `keys reconcile` updates `root.key` from the nodes' files.

`generate` replaces no file, so `root.key` lists a later region only from its first rotation. That rotation [has its own fix](first-rotation-misses-region.md).

A model that tested this found that `reconcile` refused regions that were one phase apart, the normal state during a phase. It now applies that phase to them (`TestReconcileCompletesAPhaseThatMissedARegion` fails without it).
It also found that a node loads the previous phase's file. That is intended, as the way back from a `retire` that came too early, and the manual now says so.

**Cost.** `root.key` has the optional member `region_revisions`, which earlier releases ignore and drop. Adding a region needs the listed regions' files. One more node RPC.

**Tests.** internal/access/auth/key_consistency_test.go, `TestDoctorFindsOtherSecretsUnderTheSameRootKey`.

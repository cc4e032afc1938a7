# An expired region certificate could not be renewed

**Found by** a model that tested the operator's tools.

**Symptom.** All nodes were ready although every handshake failed. `keys rotate stage` wrote a file that no node could load.

**Cause.** Only `activate` issued a certificate, and readiness ignored the expiry.

**Fix.** Each phase issues one under the current root, and checks the result before it writes. An expired certificate fails `/readyz`.

**Cost.** None.

**Tests.** `TestEachPhaseRenewsAnExpiredCertificate`, `TestNodeWithAnExpiredRegionCertificateIsNotReady`.

# A damaged token key or certificate passed `validate`

**Found by** a model that tested the operator's tools.

**Symptom.** A key that was appended to `token.pub` in UTF-16, without its first hyphen, or with typographic dashes was ignored, and its tokens got 401.
A gateway started with a third certificate that lacked a line, and OpenSSL's handshakes failed.

**Cause.** Only exact BEGIN lines were counted, and only the first two certificates were parsed. That count also refused a block in `#` comments, which 0.3.0 accepts.

**Fix.** BEGIN and END lines outside comments are counted, also with those changes. Each certificate must have its stated length, and a block of type `PKCS7` or `TRUSTED CERTIFICATE` is an error beside a lone leaf, or if it holds the only copy of the leaf's intermediate.

**Failed attempts.** Refusing every such block stopped gateways with a complete chain. Accepting it beside any second certificate let a root hide a skipped intermediate.

**Cost.** A node with such a file no longer starts.

**Tests.** `TestHasMalformedPEMFindsEachSkippedBlock`, `TestVisiblyIncompleteChainIsRefusedAtAStart`, `TestSkippedIntermediateIsRefusedBesideOtherCertificates`.

# A truncated certificate file replaced the working chain

**Found by** a model that tested the operator's tools.

**Symptom.** The gateway served the leaf alone, clients failed, and `validate` passed.

**Cause.** `tls.X509KeyPair` skips a malformed block.

**Fix.** Every BEGIN line, also a partial one, must start a valid block. A cut between two blocks is valid PEM, so a reload also refuses a lone leaf that the present intermediate has signed.

A model that tested this found two more cuts: a lone leaf of another intermediate, and a chain of three without its last. Refusing every shorter chain would refuse a CA's own change of chain.
So a reload refuses a chain that the host's roots do not verify, if they verify the one in use (`TestChainThatTheHostsRootsDoNotVerifyKeepsTheWorkingOne` fails without it).
Under a private root that the host does not trust, and at a start, nothing tells such a chain from a complete one.

**Still open at a start.** The same bytes are a complete chain for clients that trust its last issuer, such as a private root that has signed the leaf. Refusing what the host's roots do not verify
would stop those deployments at their upgrade. The expected failure is `TestChainThatIsCutBetweenCertificatesIsRefusedAtAStart`.

**Cost.** A node with such a truncated file no longer starts.

**Tests.** `TestTruncatedChainDoesNotReplaceTheWorkingOne`, which cuts the file at every byte.

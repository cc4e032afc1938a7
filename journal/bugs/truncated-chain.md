# A truncated certificate file replaced the working chain

**Found by** a model that tested the operator's tools.

**Symptom.** The gateway served the leaf alone, clients failed, and `validate` passed.

**Cause.** `tls.X509KeyPair` skips a malformed block.

**Fix.** Every BEGIN line, also a partial one, must start a valid block. A cut between two blocks is valid PEM, so a reload also refuses a lone leaf that the present intermediate has signed.

A model that tested this found two more cuts: a lone leaf of another intermediate, and a chain of three without its last. Refusing every shorter chain would refuse a CA's own change of chain.
So a reload refuses a chain that the host's roots do not verify, if they verify the one in use (`TestChainThatTheHostsRootsDoNotVerifyKeepsTheWorkingOne` fails without it).
Under a private root that the host does not trust, and at a start, nothing tells such a chain from a complete one.

At a start, a lone leaf with Certificate Transparency's timestamps is refused too, such as certbot's `cert.pem` in place of `fullchain.pem`.
It comes from a public CA, whose root never signs a leaf (`TestVisiblyIncompleteChainIsRefusedAtAStart`).

**Cost.** A node with such a truncated file no longer starts.

**Tests.** `TestTruncatedChainDoesNotReplaceTheWorkingOne`, which cuts the file at every byte.

## Why no fix is possible

Any other cut between two certificates leaves a file whose last issuer X is not in it. If the clients trust X as a private root, the file is complete, and the node must start.
If X is an intermediate, they fail. A certificate does not say whether its issuer is a root, the clients' roots are not on the host, and at a start there is no earlier chain.
So the node has the same input in both cases. The expected failure is `TestChainThatIsCutBetweenCertificatesIsRefusedAtAStart`.

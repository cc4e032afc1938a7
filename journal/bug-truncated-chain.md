# A truncated certificate file replaced the working chain

**Found by** a model that tested the operator's tools.

**Symptom.** The gateway served the leaf alone, clients failed, and `validate` passed.

**Cause.** `tls.X509KeyPair` skips a malformed block.

**Fix.** Every BEGIN line, also a partial one, must start a valid block. A cut between two blocks is valid PEM, so a reload also refuses a lone leaf that the present intermediate has signed.

**Cost.** A node with such a truncated file no longer starts.

**Tests.** `TestTruncatedChainDoesNotReplaceTheWorkingOne`, which cuts the file at every byte.

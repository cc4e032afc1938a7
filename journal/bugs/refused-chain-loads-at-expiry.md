# A refused chain was loaded when the working one expired

**Found by** a model that tested the operator's tools.

**Symptom.** A renewal installed only the leaf, and the gateway refused it. `doctor` passed. At the old expiry the gateway loaded it: clients failed, `/readyz` was 200, and the alerts cleared.

**Cause.** [The checks of a reload](truncated-chain.md) applied only while the chain in use was valid, and `doctor` read only the file.

**Fix.** A chain that was refused before the expiry stays refused. `doctor` compares the file with the chain that the gateway serves.

**Failed attempt.** Verifying the expired chain as of its expiry also refused a later repair from a private CA (`TestChainOfAnotherRootReplacesAnExpiredOne`).

**Second fix.** Undoing that attempt admitted a lone leaf that first appeared after the expiry, and the test had lost this case. The expired chain is again verified as of its expiry,
but only against a lone leaf that is not self-signed, and only if it has an intermediate itself (`TestCompletePrivateChainReplacesAnExpiredOneWithAnIntermediate`).

**Cost.** A change to a root that the host does not trust, if it is made before the expiry, needs a restart. After it, a leaf that such a root has signed directly needs a restart, or the root in its file.

**Tests.** `TestRefusedChainStaysRefusedWhenTheWorkingOneExpires`, `TestDoctorReportsACertificateThatTheGatewayHasNotLoaded`.

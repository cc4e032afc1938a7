# The status page showed an outage of a serving region

**Found by** a model that tested the operator's tools.

**Symptom.** One of a region's three hosts was cut off from the other two. Another region's page showed "no relay is ready" in 49 of 106 samples, and `/audience` sometimes counted 0 viewers.

**Cause.** The first answer of a random peer stood for its region.

**Fix.** If that answer says that the peer is cut off, or is an overview that lacks most nodes, the other peers are asked too. It is used only if none of them knows more.

**Cost.** For a region with only such a peer left, each silent peer adds 3 s to the page and 0.2 s to a count. A peer of 0.3.0 does not say that it is cut off.

**Tests.** `TestOverviewIsProvisionalIfMostNodesDidNotAnswer`, `TestPeerThatIsCutOffAnswersOnlyIfNoOtherDoes`.

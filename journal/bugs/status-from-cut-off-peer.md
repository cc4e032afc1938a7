# The status page showed an outage of a serving region

**Found by** a model that tested the operator's tools.

**Symptom.** One of a region's three hosts was cut off from the other two. Another region's page showed "no relay is ready" in 49 of 106 samples, and `/audience` sometimes counted 0 viewers.

**Cause.** The first answer of a random peer stood for its region.

**Fix.** If that answer says that the peer is cut off, or is an overview that lacks most nodes, the other peers are asked too. It is used only if none of them knows more.

A model that tested this with two peers still got the outage in 21 of 40 answers. The last peer had only the hedge delay, and a connected one takes longer, because it waits for the
machine that is cut off. Each call now has its full timeout (`TestSlowConnectedPeerIsPreferredToOneThatIsCutOff`).

**Cost.** For a region with only such a peer left, a silent peer adds up to 10 s to the page, and makes a count take its whole 0.85 s. A peer of 0.3.0 does not say that it is cut off.

**Tests.** `TestOverviewIsProvisionalIfMostNodesDidNotAnswer`, `TestPeerThatIsCutOffAnswersOnlyIfNoOtherDoes`.

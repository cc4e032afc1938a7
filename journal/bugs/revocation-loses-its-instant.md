# With a fast issuer, a confirmed revocation had no effect

**Found by** a model that checked a record of clients' requests. The issuer's clock was 300 s ahead.

**Symptom.** A viewer played on after her second revocation, which another region had confirmed. Unused tokens joined within 30 s of a revocation: of a second one, after a relay's restart,
and after the refusal of a slightly older token.

**Cause.** `RevokedAt` stood for three things: the revocation's time, the estimate of the issuer's clock, and the highest covered `iat`. Once it was raised, a second revocation lost the merge, and
a refused token counted as an estimate. The revocation's instant was only in memory.

**Fix.** An entry for a subject or show stores `request_time_ms` and `estimated_at`. Each merges by its maximum, and the later request gives the instant. For an entry from a disk, a node
derives the instant from the stores' clocks. Without a majority of those it does not, because its own wrong clock would cover later tokens.

**Cost.** If the subject has not played, [or only with old tokens](fast-issuer-waits-after-revocation.md), a fast issuer's new tokens are refused for the whole 30 s. Before, the refusal of one token admitted the next.
`TestPostdatedTokenOfAnUnknownSubjectStaysOut` expected that, and now signs its new token after the 30 s. Log lines have up to 58 more bytes. Nodes of a440b97 ignore and drop both members, so
the bugs remain for what they confirm or pass on, and their digests differ from new nodes'. An entry can thus have more versions, so `liverelay_revocations` now counts keys.

**Tests.** `TestSecondRevocationCoversAFastIssuersToken`, `TestRestartKeepsTheInstantOfARevocation`, `TestRevocationFromADiskCoversAFastIssuersPlayingToken`,
`TestPostdatedTokenDoesNotAdmitTheNextOne` and, as a guard, `TestOlderReleasesSecondRevocationBlocksNoLaterToken`. The first four failed without the fix.

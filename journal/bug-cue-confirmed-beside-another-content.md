# A cue got 204 although viewers fired another content

**Found by** a model that tested the fixes of cues and revocations.

**Symptom.** With 300 ms between two regions, both posts of a contested ID got 2xx in 20 of 20 contests. In 11, the 204 went to the content that the playing viewer had not fired.

**Cause.** A region confirmed a copy if it equalled the earliest post, although it had also accepted a later content. And a reservation waited only 283 ms for other regions.

**Fix.** A region confirms a copy only if it has neither stored nor reserved another content, whatever the delay. The reservation gets half of a post's time, 425 ms.

**Why an answer within a second cannot always be final.** While the earlier post has reserved the ID and not written it, 204 would be false if it writes, and 409 if it is refused.
At 300 ms it does not finish within the later post's time, which gets 503. `TestPostBesideAnUnfinishedPostGetsAFinalAnswer` shows that as an expected failure, and
`TestUnreachableRegionRefusesAContestedID` shows the two 202s of a partition.

**Cost.** While a region is silent, a cue fires 425 ms late instead of 283 ms. After two 202s, repetitions never get 204.

**Tests.** `TestRegionWithAnotherContentDoesNotConfirmACopy` and `TestDistantRegionRefusesAContestedID`.

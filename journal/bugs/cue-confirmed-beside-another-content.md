# A cue got 204 although viewers fired another content

**Found by** a model that tested the fixes of cues and revocations.

**Symptom.** With 300 ms between two regions, both posts of a contested ID got 2xx in 20 of 20 contests. In 11, the 204 went to the content that the playing viewer had not fired.

**Cause.** A region confirmed a copy if it equalled the earliest post, although it had also accepted a later content. And a reservation waited only 283 ms for other regions.

**Fix.** A region confirms a copy only if it has neither stored nor reserved another content, whatever the delay. The reservation gets half of a post's time, 425 ms.

**Cost.** While a region is silent, a cue fires 425 ms late instead of 283 ms. After two 202s, repetitions never get 204.

**Tests.** `TestRegionWithAnotherContentDoesNotConfirmACopy` and `TestDistantRegionRefusesAContestedID`.

**Failed attempt.** To avoid the 503 below, a post ignored another content's reservation after 500 ms. It was confirmed, the earlier post's late write was confirmed too, and the stores then held the earlier content.

## Why no fix is possible
**The 503.** A node reserves an ID for content A, and is then silent. Content B is posted, and needs an answer within 1 s. In one history the node is slow, and its write of A has reached a store that is now silent too: 204 for B would be false.
In the other, another region has refused A, and the release is delayed: 409 would be false, as nothing is stored. Nor may B's node finish A's post, because A's 4xx has promised that nothing changed.
B's node receives the same in both, so only 503 is true. `TestPostBesideAnUnfinishedPostGetsAFinalAnswer` shows that as an expected failure.
After 10 s, B gets a 409 whose message says that A's post did not finish, because a backend would otherwise repeat B for 12 hours.
This argument assumes that a cue fires once any store has it, as in a440b97. A consensus round before the write could give B a final answer, but only once no such node runs. That is untried.

**The two 202s.** A region that gets no answer from another must accept a cue, because the other may be dead. It receives the same if the other is only cut off, and accepts another content for that ID.
Refusing instead would stop all cues during the outage of one of two regions. Neither post gets 204. `TestUnreachableRegionRefusesAContestedID` shows that as an expected failure.

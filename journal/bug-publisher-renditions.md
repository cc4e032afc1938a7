# The browser's `Publisher` sent other renditions than documented

**Found by** a model that tested the browser clients.

**Symptom.** A 940x528 track was sent twice at full size. Of four ascending encodings, the largest was missing.

**Cause.** The answer activates each offered layer, and the publisher's periodic check compared only the scale. Chromium keeps only the first three encodings.

**Fix.** The check also compares `active`, and runs at once. If the browser drops an encoding, the remaining ones are set to the smallest and the largest. No page can make Chromium encode a fourth.

**Cost.** None.

**Test.** `TestPublisherKeepsItsRenditionsAfterTheAnswer`.

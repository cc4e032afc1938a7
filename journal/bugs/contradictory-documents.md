# The documents contradicted each other

**Found by** a review of the documents.

**Symptom.** A restored replica was both safe and forbidden. One page described a mix with 0.1.0 that the changelog excludes. The buffer hid every crash, although 4.3% of viewers noticed one. All viewers left an isolated relay within 2 s, but also at 2,000 a second. A table was broken.

**Cause.** Each fact was stated in several places, and only some followed a change.

**Fix.** The pages now agree with the fault model, the changelog, the benchmarks and the code.

**Cost.** None.

**Tests.** None: only text changed.

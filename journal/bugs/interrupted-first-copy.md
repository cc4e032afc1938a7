# A new region gave up its first copy after one error per peer

- **Found by** a model that tested the fixes of the replicated logs. The other region's peers restarted in turn, and the new region admitted a revoked token for 31 to 50 s.
- **Cause.** A peer counted as asked from its first error on, even if it answered again.
- **Fix.** Stores track the copy by region. A peer that answers again is awaited again, and a region that has sent part of its log is awaited for 30 s after its last page.
- **Cost.** Stores that start together are ready 30 s later if another region fails during their copy.
- **Test.** `TestNewRegionFinishesAnInterruptedFirstCopy` in `internal/cluster/replicated`. It failed without the fix.

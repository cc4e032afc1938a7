package revocation

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestMergeCoversExactlyTheTokensOfBothEntriesInAnyOrder(t *testing.T) {
	const startTime = 2_000_000_000
	random := rand.New(rand.NewPCG(1, 2))
	drawEntry := func() Entry {
		entry := NewEntry(KindShow, nameHash, time.UnixMilli(1000*startTime+random.Int64N(80_000)), DefaultLifetime)
		if random.IntN(3) == 0 {
			entry.RevokedAt += random.Int64N(20)
			entry.EstimatedAt = entry.RevokedAt
		}
		for range random.IntN(3) {
			maxIssuedAt := entry.getCertainTime() + random.Int64N(35)
			entry = entry.coverRange(maxIssuedAt, maxIssuedAt+1+random.Int64N(60))
		}
		if random.IntN(5) == 0 { // An older release has passed it on.
			entry.RequestTime, entry.EstimatedAt, entry.ExemptSeconds = 0, 0, 0
		}
		return entry
	}
	for range 5000 {
		a, b, c := drawEntry(), drawEntry(), drawEntry()
		merged := a.Merge(b)
		for issuedAt := int64(startTime); issuedAt < startTime+250; issuedAt++ {
			if merged.coversClaim(issuedAt) != (a.coversClaim(issuedAt) || b.coversClaim(issuedAt)) {
				t.Fatalf("iat %d: %+v and %+v give %+v", issuedAt, a, b, merged)
			}
		}
		if merged.Merge(c).ComputeDigest() != c.Merge(b).Merge(a).ComputeDigest() || a.Merge(a).ComputeDigest() != a.ComputeDigest() {
			t.Fatalf("the result depends on the order of %+v, %+v and %+v", a, b, c)
		}
	}
}

package shard

import (
	"bytes"
	"testing"
	"time"
)

func TestSessionIDsOfOneSecondAreOrderedByAge(t *testing.T) {
	h := newHarness()
	older := h.addPeers(KindWHEP, 1)[0]
	for range 99 {
		h.now = h.now.Add(10 * time.Millisecond)
		newer := h.addPeers(KindWHEP, 1)[0]
		if newer.RotateID(); bytes.Compare(older.ID[:], newer.ID[:]) >= 0 {
			t.Fatalf("ID = %v at %v, expected above the preceding %v", newer.ID, h.now, older.ID)
		}
		older = newer
	}
}

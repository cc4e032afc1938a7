package revocation

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
)

func TestCheckpointSeparatesEarlierAndLaterRevocations(t *testing.T) {
	hash := auth.HashClaim("name")
	identity := auth.Identity{SubjectHash: hash}
	for _, kind := range []Kind{KindSubject, KindShow} {
		for _, clockOffset := range []time.Duration{-time.Hour, 0, time.Hour} {
			list, requestTime := openList(t, replicated.Options{}), time.Now().Add(clockOffset)
			list.PublishEntry(NewEntry(kind, hash, requestTime, DefaultLifetime))
			checkpoint := list.CreateCheckpoint("name", identity)
			list.PublishEntry(NewEntry(kind, hash, time.Now().Add(-time.Minute), DefaultLifetime)) // It arrives late.
			if _, found := list.FindRevocationSince(checkpoint, "name", identity); found {
				t.Errorf("%s, clock offset %s: an earlier revocation counts as later", kind, clockOffset)
			}
			list.PublishEntry(NewEntry(kind, hash, time.Now().Add(max(0, clockOffset)+time.Millisecond), DefaultLifetime))
			if actual, _ := list.FindRevocationSince(checkpoint, "name", identity); actual != kind {
				t.Errorf("clock offset %s: kind = %q, expected %s", clockOffset, actual, kind)
			}
		}
	}
}

func TestCheckpointOfAGuestIncludesItsParent(t *testing.T) {
	list, parentHash := openList(t, replicated.Options{}), auth.HashClaim("parent")
	identity := auth.Identity{Link: auth.Link{Parent: parentHash, Participant: auth.HashClaim("guest")}}
	list.PublishEntry(NewEntry(KindShow, parentHash, time.Now().Add(time.Minute), DefaultLifetime))
	checkpoint := list.CreateCheckpoint("guest", identity)
	if _, found := list.FindRevocationSince(checkpoint, "guest", identity); found {
		t.Error("an earlier end of the parent counts as later")
	}
	list.PublishEntry(NewEntry(KindShow, parentHash, time.Now().Add(time.Hour), DefaultLifetime))
	if kind, _ := list.FindRevocationSince(checkpoint, "guest", identity); kind != KindShow {
		t.Errorf("kind = %q, expected %s", kind, KindShow)
	}
}

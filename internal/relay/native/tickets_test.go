package native

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/store/replica"
)

// expiringStore applies each call to the real ledger, after dropping the expired records.
type expiringStore struct {
	*replica.Ledger
	h          *harness
	issueCount *int
}

func newExpiringStore(h *harness, generation uint64) expiringStore {
	return expiringStore{replica.NewLedger(replica.DefaultLimits, generation), h, new(int)}
}

func (s expiringStore) applyCall(call protocol.Call) error {
	for bucketIndex := range replica.BucketCount {
		s.ExpireBucket(bucketIndex, s.h.getWallTime())
	}
	if _, verdict := s.ApplyCall(nil, &call); verdict != protocol.VerdictGranted {
		return store.ErrSpent
	}
	return nil
}

func (s expiringStore) Issue(request store.IssueRequest, done func(uint64, error)) {
	*s.issueCount++
	done(s.State.Generation, s.applyCall(protocol.BuildIssue(request)))
}

func (s expiringStore) Redeem(request store.RedeemRequest, done func(error)) {
	done(s.applyCall(protocol.BuildRedemption(request, rand.Uint64())))
}

// joinAndSpendFirstEpoch returns a viewer whose connection of epoch 0 stays open, because it never
// confirms its resume of epoch 1.
func joinAndSpendFirstEpoch(t *testing.T) (*harness, *scriptedViewer) {
	h := newHarness(t, 10)
	h.server.options.Store = newExpiringStore(h, 1)
	v := h.joinViewer()
	h.requireStatus(h.sendDatagram(h.newPath(), v.buildResume(1)), control.StatusOK)
	h.getWallTime = func() time.Time { return h.Now().Add(2 * h.server.options.TicketLifetime) }
	return h, v
}

func TestRefreshAfterTicketLifetimeCannotRepeatAnEpoch(t *testing.T) {
	h, v := joinAndSpendFirstEpoch(t)
	v.acceptGrant(v.send(v.buildUpdate(control.Update{RequestTickets: true})))
	h.requireStatus(h.sendDatagram(h.newPath(), v.buildResume(1)), control.StatusSpent)
	// An unused epoch works, as it must for a viewer whose tickets expired during a store outage.
	h.requireStatus(h.sendDatagram(h.newPath(), v.buildResume(2)), control.StatusOK)
}

func TestTicketsOfAnotherGenerationNameAnotherSessionID(t *testing.T) {
	h, v := joinAndSpendFirstEpoch(t)
	replacement := newExpiringStore(h, 2)
	h.server.options.Store = replacement
	previous := *v
	for requestIndex := range 3 {
		v.acceptGrant(v.send(v.buildUpdate(control.Update{RequestTickets: true})))
		window, _, err := h.deployment.Keyring.OpenTickets(v.grant.Tickets.Sealed)
		previousWindow, _, _ := h.deployment.Keyring.OpenTickets(previous.grant.Tickets.Sealed)
		if err != nil || window.Session == previousWindow.Session || window.Session != v.grant.Session ||
			window.Session.GetPrefix() != previousWindow.Session.GetPrefix() || !window.SessionExpiry.Equal(previousWindow.SessionExpiry) {
			t.Fatalf("request %d: window = %+v, err = %v, expected a rotated ID and the session expiry of %+v", requestIndex, window, err, previousWindow)
		}
	}
	if count := *replacement.issueCount; count != 2 {
		t.Fatalf("issue count = %d, expected 1 for each ID", count)
	}
	h.requireStatus(h.sendDatagram(h.newPath(), previous.buildResume(1)), control.StatusSpent)
	oldConnection := v.connection
	v.acceptFlight(v.send(v.buildResume(1)))
	v.acceptGrant(v.send(v.buildUpdate(control.Update{})))
	if h.connections[oldConnection] != nil {
		t.Fatal("a resume under the rotated ID left the earlier epoch open")
	}
}

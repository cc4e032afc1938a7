package shard

import (
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/support/deque"
)

// reservationLifetime covers a closed player's next offer, and the gossip of its new relay's viewer count.
const reservationLifetime = 4 * time.Second

// moveReservations counts the closed sessions that other relays' viewer counts may not include yet. It is safe for
// concurrent use.
type moveReservations struct {
	mutex    sync.Mutex
	expiries deque.Deque[time.Time]
}

func (r *moveReservations) reserveSlot(now time.Time, freeSlotCount int) (isReserved bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.expiries.Len() > 0 && r.expiries.At(0).Before(now) {
		r.expiries.PopFront()
	}
	if r.expiries.Len() >= freeSlotCount {
		return false
	}
	r.expiries.PushBack(now.Add(reservationLifetime))
	return true
}

// ReserveMoveTarget reports whether another relay has a slot for the viewer, beside those of recent calls. The caller
// must then close the session.
func (s *Session) ReserveMoveTarget(now time.Time) bool {
	group, worstState := s.shard.group, availability.Open
	if s.IsEvacuating() {
		worstState = availability.ResumesOnly
	}
	return group.moveReservations.reserveSlot(now, group.Cascade.Balancer().CountFreeSlots(s.Show, worstState))
}

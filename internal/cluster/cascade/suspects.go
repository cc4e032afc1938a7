package cascade

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

// suspicionLifetime is about the time in which gossip removes a dead relay.
const suspicionLifetime = 15 * time.Second

// suspectSet holds the relays of the region that have stopped answering a subscription. No other feed then waits for
// them, and those next in rank take their role. It is safe for concurrent use.
type suspectSet struct {
	// times is immutable, and nil while empty. It maps each suspect to the start of its suspicion.
	times      atomic.Pointer[suspicionTimes]
	writeMutex sync.Mutex
}

type suspicionTimes map[ids.RelayID]time.Time

func (t *suspicionTimes) contains(relay ids.RelayID) bool {
	if t == nil {
		return false
	}
	_, isSuspect := (*t)[relay]
	return isSuspect
}

// SuspectRelay tells the feeds that relay has not answered. The viewers of a small show come from its root, for which a new
// pull would otherwise wait first.
func (m *Manager) SuspectRelay(now time.Time, relay ids.RelayID) {
	if m.members.GetSnapshot().FindMember(relay) != nil && !m.options.Delay.IsLate(now) {
		m.suspects.add(now, relay)
	}
}

func (s *suspectSet) add(now time.Time, relay ids.RelayID) {
	if !s.times.Load().contains(relay) {
		s.edit(func(times suspicionTimes) { times[relay] = now })
	}
}

func (s *suspectSet) remove(relay ids.RelayID) {
	if s.times.Load().contains(relay) {
		s.edit(func(times suspicionTimes) { delete(times, relay) })
	}
}

func (s *suspectSet) removeExpired(now time.Time) {
	if times := s.times.Load(); times != nil {
		for relay, startTime := range *times {
			if now.Sub(startTime) >= suspicionLifetime {
				s.remove(relay)
			}
		}
	}
}

func (s *suspectSet) edit(change func(suspicionTimes)) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	next := suspicionTimes{}
	if times := s.times.Load(); times != nil {
		maps.Copy(next, *times)
	}
	if change(next); len(next) == 0 {
		s.times.Store(nil)
	} else {
		s.times.Store(&next)
	}
}

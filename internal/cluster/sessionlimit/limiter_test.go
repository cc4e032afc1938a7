package sessionlimit

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// testRegion runs the limiters of three relays in a synctest bubble. All sessions are at the third relay, which does not
// count their subject.
type testRegion struct {
	mutex    sync.Mutex
	relays   []*testRelay
	sessions []Session
}

type testRelay struct {
	*Limiter
	region   *testRegion
	id       ids.RelayID
	handlers map[byte]func([]byte)
	// queue holds the messages that have arrived while isPaused.
	queue            []func()
	isPaused, isDown bool
	evicted          []ids.SessionID
}

func (r *testRelay) GetSelf() membership.Member {
	return membership.Member{ID: r.id, Role: membership.RoleRelay}
}

func (r *testRelay) GetSnapshot() *membership.Snapshot {
	snapshot := &membership.Snapshot{}
	for _, relay := range r.region.relays {
		if !relay.isDown {
			snapshot.Members = append(snapshot.Members, relay.GetSelf())
		}
	}
	return snapshot
}

func (r *testRelay) HandleMessages(kind byte, handle func([]byte)) { r.handlers[kind] = handle }

func (r *testRelay) SendMessage(to ids.RelayID, kind byte, payload []byte) {
	receiver := r.region.relays[to-1]
	deliver := func() { receiver.handlers[kind](payload) }
	if receiver.isPaused {
		receiver.queue = append(receiver.queue, deliver)
	} else {
		deliver()
	}
}

func startTestRegion(t *testing.T, limit int) *testRegion {
	region := &testRegion{}
	for index := range 3 {
		relay := &testRelay{region: region, id: ids.RelayID(index + 1), handlers: map[byte]func([]byte){}}
		options := Options{Limit: limit, Members: relay, PostponeSession: region.closeSession}
		options.EvictSession = func(id ids.SessionID) {
			relay.evicted = append(relay.evicted, id)
			region.closeSession(id)
		}
		relay.Limiter = New(options)
		region.relays = append(region.relays, relay)
	}
	go region.relays[2].Run(t.Context(), func(context.Context) (responsive, silent []Session) {
		region.mutex.Lock()
		defer region.mutex.Unlock()
		return slices.Clone(region.sessions), nil
	})
	synctest.Wait()
	region.runFor(100 * time.Millisecond) // No later step coincides with a report.
	return region
}

func (r *testRegion) runFor(duration time.Duration) {
	r.mutex.Lock() // Each periodic report takes the mutex first, and so sees what the test has changed.
	endTime := time.Now().Add(duration)
	r.mutex.Unlock()
	time.Sleep(time.Until(endTime))
	synctest.Wait()
}

func (r *testRegion) openSession(number byte, show string) ids.SessionID {
	session := Session{Subject: [16]byte{15: 1}, ID: ids.SessionID{number}, Expiry: int64(number)}
	r.mutex.Lock()
	r.sessions = append(r.sessions, session)
	r.mutex.Unlock()
	r.relays[2].ReportStart(session, show, 0)
	return session.ID
}

func (r *testRegion) closeSession(id ids.SessionID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sessions = slices.DeleteFunc(r.sessions, func(session Session) bool { return session.ID == id })
}

func TestDelayedReportsEvictNoSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		region := startTestRegion(t, 1)
		counter := region.relays[0]
		region.openSession(1, "show")
		region.runFor(10 * time.Second)
		brief := region.openSession(2, "other show")
		counter.isPaused = true
		region.runFor(3 * time.Second)
		region.closeSession(brief)
		region.runFor(20 * time.Second)
		counter.isPaused = false
		for _, deliver := range counter.queue {
			deliver()
		}
		region.runFor(10 * time.Second)
		if evicted := region.relays[2].evicted; len(evicted) > 0 {
			t.Errorf("evicted %v after the other session had ended, expected none", evicted)
		}
	})
}

func TestEvictionReachesEveryRelayInTimeAfterACounterFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		region := startTestRegion(t, 1)
		older := region.openSession(1, "show")
		region.runFor(10 * time.Second)
		region.openSession(2, "show")
		region.runFor(7 * time.Second)
		region.relays[0].isDown = true
		region.runFor(4 * time.Second)
		for _, relay := range region.relays[1:] {
			if evicted := slices.Compact(relay.evicted); !slices.Equal(evicted, []ids.SessionID{older}) {
				t.Errorf("relay %d knows of the evictions %v, expected %v", relay.id, evicted, older)
			}
		}
	})
}

func TestFrequentRejoinsEvictNoDeviceWithinTheLimit(t *testing.T) {
	for _, limit := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			region := startTestRegion(t, limit)
			if limit > 1 {
				region.openSession(0, "show")
			}
			for number := range byte(100) {
				id := region.openSession(number+1, "show")
				region.runFor(500 * time.Millisecond)
				region.closeSession(id)
			}
			region.runFor(3 * time.Second)
			region.openSession(200, "show")
			region.runFor(20 * time.Second)
			if evicted := region.relays[2].evicted; len(evicted) > 0 || len(region.sessions) != limit {
				t.Errorf("limit %d: %d evictions, and %d sessions play", limit, len(evicted), len(region.sessions))
			}
		})
	}
}

func TestSharedTokenIsSoonReducedToTwoSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		region := startTestRegion(t, 1)
		for number := range byte(4) {
			region.openSession(number, "show")
		}
		region.runFor(reportLifetime + reportInterval)
		if count := len(region.sessions); count != 2 {
			t.Errorf("%d sessions play, expected 2", count)
		}
	})
}

func TestSharedTokenNeverHasMoreThanTwoSessions(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		region := startTestRegion(t, 1)
		for number := range byte(8) {
			region.openSession(number, "show")
		}
		region.runFor(reportLifetime)
		if count := len(region.sessions); count > 2 {
			violation = fmt.Errorf("%d sessions play after %s, expected at most 2", count, reportLifetime)
		}
	})
	testtool.ExpectFailure(t, "a shared token exceeds the session limit for its first seconds", violation)
}

func TestPostponementHoldsOneShowAtEveryRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		region, subject := startTestRegion(t, 1), [16]byte{15: 1}
		for number := range byte(12) {
			region.closeSession(region.openSession(number+1, "show"))
		}
		for _, expected := range []bool{true, false} {
			for _, relay := range region.relays {
				if relay.IsPostponed(subject, "show") != expected || relay.IsPostponed(subject, "other show") {
					t.Errorf("relay %d: expected IsPostponed = %t for the show, and false for another", relay.id, expected)
				}
			}
			region.runFor(holdDuration)
		}
	})
}

func TestOlderDeviceThatJoinsAgainIsEvictedWithin12Seconds(t *testing.T) {
	for delay := time.Duration(0); delay < 8*time.Second; delay += 250 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			region := startTestRegion(t, 1)
			region.openSession(1, "show")
			region.runFor(delay)
			older := region.openSession(2, "show")
			region.relays[2].ReportPriorAge(region.sessions[1], 60)
			region.runFor(12 * time.Second)
			if evicted := slices.Compact(region.relays[2].evicted); !slices.Equal(evicted, []ids.SessionID{older}) {
				t.Errorf("delay %v: evicted %v, expected %v", delay, evicted, older)
			}
		})
	}
}

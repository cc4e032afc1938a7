package placement

import (
	"maps"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

// cutOffQueryLifetime is how long the answers to a query apply, and the time until the show's next query.
const cutOffQueryLifetime = 2 * time.Second

// cutOffMessage asks whether a relay is cut off from Show, which its gossiped filter matches. Only a relay that is not
// answers, with the same message and its own ID.
type cutOffMessage struct {
	Sender ids.RelayID `json:"sender"`
	Show   string      `json:"show"`
	// QueryID keeps a delayed answer from applying to a later query.
	QueryID int64 `json:"query_id"`
}

type cutOffQuery struct {
	sendTime time.Time
	// servingRelays have answered.
	servingRelays []ids.RelayID
}

func (q cutOffQuery) isExpired(now time.Time) bool { return now.Sub(q.sendTime) >= cutOffQueryLifetime }

// cutOffQueries holds the latest query of each show. It is safe for concurrent use.
type cutOffQueries struct {
	mutex  sync.RWMutex
	byShow map[string]cutOffQuery
}

// startQuery returns false if show has an unexpired query.
func (q *cutOffQueries) startQuery(now time.Time, show string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.byShow[show].isExpired(now) {
		return false
	}
	maps.DeleteFunc(q.byShow, func(_ string, query cutOffQuery) bool { return query.isExpired(now) })
	q.byShow[show] = cutOffQuery{sendTime: now}
	return true
}

func (q *cutOffQueries) handleAnswer(_ time.Time, answer cutOffMessage) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if query, isKnown := q.byShow[answer.Show]; isKnown && query.sendTime.UnixNano() == answer.QueryID {
		query.servingRelays = append(query.servingRelays, answer.Sender)
		q.byShow[answer.Show] = query
	}
}

func (q *cutOffQueries) listServingRelays(now time.Time, show string) []ids.RelayID {
	q.mutex.RLock()
	defer q.mutex.RUnlock()
	if query := q.byShow[show]; !query.isExpired(now) {
		return query.servingRelays
	}
	return nil
}

func (b *Balancer) sendCutOffQuery(show string, relays []control.Relay) {
	if now := time.Now(); len(relays) > 0 && b.cutOffQueries.startQuery(now, show) {
		payload := membership.EncodeJSON(cutOffMessage{b.self, show, now.UnixNano()})
		for _, relay := range relays {
			b.placer.members.SendMessage(relay.ID, membership.KindCutOffQuery, payload)
		}
	}
}

func (b *Balancer) answerCutOffQuery(_ time.Time, query cutOffMessage) {
	if !b.feeds.IsShowCutOff(query.Show) {
		answer := membership.EncodeJSON(cutOffMessage{b.self, query.Show, query.QueryID})
		b.placer.members.SendMessage(query.Sender, membership.KindCutOffAnswer, answer)
	}
}

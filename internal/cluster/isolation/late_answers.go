package isolation

import (
	"math"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

// In a partition, a relay answers at once or never. In an overloaded network, many answers are late, and others miss the
// timeout of Ping. More pings and evictions would add to that load. See journal/fleet-collapse.md.

const (
	// lateAnswerDelay is far above a round trip within a region.
	lateAnswerDelay = 100 * time.Millisecond
	// The network is late while minLateCount recent answers were, and at least minLateShare of all. Their weight falls to
	// a half in answerHalfLife. A pause of this relay delays only one sample.
	minLateCount   = 4 * firstSampleSize
	minLateShare   = 1.0 / 3
	answerHalfLife = 10 * time.Second
	// In a late network, surveys are lateSurveyPause apart, and only lateFailureCount in a row isolate a relay.
	lateSurveyPause  = 3 * time.Second
	lateFailureCount = 4
)

// answerMeter is a Membership that measures the answers to Ping. It is safe for concurrent use.
type answerMeter struct {
	Membership

	mutex                  sync.Mutex
	lateCount, answerCount float64
	updateTime             time.Time
}

// Ping implements Membership.
func (m *answerMeter) Ping(peer *membership.Member) bool {
	startTime := time.Now()
	if !m.Membership.Ping(peer) {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.decayCounts()
	if m.answerCount++; time.Since(startTime) >= lateAnswerDelay {
		m.lateCount++
	}
	return true
}

func (m *answerMeter) isNetworkLate() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.decayCounts()
	return m.lateCount >= max(minLateCount, minLateShare*m.answerCount)
}

// decayCounts requires mutex.
func (m *answerMeter) decayCounts() {
	now := time.Now()
	factor := math.Exp2(-now.Sub(m.updateTime).Seconds() / answerHalfLife.Seconds())
	m.lateCount, m.answerCount, m.updateTime = factor*m.lateCount, factor*m.answerCount, now
}

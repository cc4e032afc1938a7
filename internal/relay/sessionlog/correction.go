package sessionlog

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/ids"
)

// correctionLifetime outlasts a connection whose viewer has gone, and its FinalReportTimeout.
const correctionLifetime = time.Minute

type recordKey struct {
	id    ids.SessionID
	epoch ids.Epoch
}

func (r *Record) getKey() recordKey { return recordKey{r.ID, r.Epoch} }

func (k recordKey) formatKey() string {
	return string(binary.BigEndian.AppendUint32(k.id[:], uint32(k.epoch)))
}

// CorrectPlayback lowers the final totals of a record to limit, because the viewer has reported the rest elsewhere. A
// line that has been logged stays as it is.
func (l *Log) CorrectPlayback(now time.Time, id ids.SessionID, epoch ids.Epoch, limit Playback) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	key := recordKey{id, epoch}
	if entry := l.finalEntries[key]; entry != nil {
		l.lowerTotals(&entry.record.Playback, limit)
	} else {
		l.corrections.Add(now, key.formatKey(), &limit, now.Add(correctionLifetime))
	}
}

// markFinal applies a correction that has arrived, and indexes entry for a later one. The caller holds the mutex.
func (l *Log) markFinal(entry *Entry) {
	entry.isFinal = true
	key := entry.record.getKey()
	l.finalEntries[key] = entry
	if limit := l.corrections.Lookup(key.formatKey()); limit != nil {
		l.lowerTotals(&entry.record.Playback, *limit)
	}
}

func (l *Log) lowerTotals(totals *Playback, limit Playback) {
	lowerTotal := func(counter *timeCounter, total *time.Duration, limit time.Duration) {
		if *total > limit {
			counter.excess.Add(int64(*total - limit))
			*total = limit
		}
	}
	lowerTotal(l.metrics.watchTime, &totals.WatchTime, limit.WatchTime)
	lowerTotal(l.metrics.freezeTime, &totals.FreezeTime, limit.FreezeTime)
	totals.FreezeCount = min(totals.FreezeCount, limit.FreezeCount)
}

// timeCounter is a counter of seconds. It cannot decrease, so later increases leave out its excess.
type timeCounter struct {
	counter prometheus.Counter
	excess  atomic.Int64 // In nanoseconds.
}

func (c *timeCounter) addTime(increase time.Duration) {
	if increase -= time.Duration(c.excess.Swap(0)); increase < 0 {
		c.excess.Add(int64(-increase))
	} else {
		c.counter.Add(increase.Seconds())
	}
}

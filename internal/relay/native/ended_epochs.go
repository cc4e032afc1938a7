package native

import (
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

// endedReportInterval keeps the reports within maxReportInterval although an idle shard wakes only every 10 s.
const endedReportInterval = 6 * time.Second

// endedEpochs repeats the reports of finished resumes after their connections have closed. No report is acknowledged,
// so all earlier ones may have been lost in a partition, beyond which a lower epoch still plays.
type endedEpochs struct {
	mutex      sync.Mutex
	epochs     map[ids.SessionID]endedEpoch
	reportTime time.Time
}

type endedEpoch struct {
	epoch  ids.Epoch
	expiry time.Time
}

func (e *endedEpochs) addEpoch(session ids.SessionID, epoch ids.Epoch, expiry time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.epochs == nil {
		e.epochs = map[ids.SessionID]endedEpoch{}
	}
	if epoch > e.epochs[session].epoch {
		e.epochs[session] = endedEpoch{epoch, expiry}
	}
}

// repeatReports calls sendReport for each epoch, once in each endedReportInterval.
func (e *endedEpochs) repeatReports(now time.Time, sendReport func(epochAnnouncement)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if now.Before(e.reportTime) {
		return
	}
	e.reportTime = now.Add(endedReportInterval)
	for session, ended := range e.epochs {
		if now.Before(ended.expiry) {
			sendReport(epochAnnouncement{session, ended.epoch, epochConfirmed})
		} else {
			delete(e.epochs, session)
		}
	}
}

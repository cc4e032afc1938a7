package native

import (
	"maps"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
)

// endedReportInterval keeps the reports within maxReportInterval although an idle shard wakes only every 10 s.
const endedReportInterval = 6 * time.Second

// returnReportDuration is how long after a relay's return it gets the reports that have expired in its absence.
const returnReportDuration = 30 * time.Second

// maxWaitingReportCount limits the expired reports of one round to about 550 datagrams.
const maxWaitingReportCount = 20_000

// endedEpochs repeats the reports of finished resumes after their connections have closed. No report is acknowledged,
// so all earlier ones may have been lost in a partition, beyond which a lower epoch still plays.
type endedEpochs struct {
	mutex      sync.Mutex
	epochs     map[ids.SessionID]endedEpoch
	reportTime time.Time
	// absences has every relay that has been a member, with its latest absence or the zero value.
	absences map[ids.RelayID]absence
}

type absence struct {
	startTime, endTime time.Time
}

type endedEpoch struct {
	epoch  ids.Epoch
	expiry time.Time
	// sessionExpiry is on the clock of expiry.
	sessionExpiry time.Time
}

func (e *endedEpochs) addEpoch(session ids.SessionID, epoch ids.Epoch, expiry, sessionExpiry time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.epochs == nil {
		e.epochs = map[ids.SessionID]endedEpoch{}
	}
	if epoch > e.epochs[session].epoch {
		e.epochs[session] = endedEpoch{epoch, expiry, sessionExpiry}
	}
}

// updateAbsences returns the latest start of an absence that continues, and of one that has recently ended.
func (e *endedEpochs) updateAbsences(now time.Time, members *membership.Snapshot) (absentTime, returnedTime time.Time) {
	if e.absences == nil {
		e.absences = map[ids.RelayID]absence{}
	}
	for _, member := range members.Members {
		if _, isKnown := e.absences[member.ID]; !isKnown && member.Role == membership.RoleRelay {
			e.absences[member.ID] = absence{}
		}
	}
	for relay, latest := range e.absences {
		isRecent := now.Sub(latest.endTime) < returnReportDuration
		if members.FindMember(relay) == nil {
			if !isRecent {
				latest.startTime = now
			}
			e.absences[relay] = absence{latest.startTime, now}
			if latest.startTime.After(absentTime) {
				absentTime = latest.startTime
			}
		} else if isRecent && latest.startTime.After(returnedTime) {
			returnedTime = latest.startTime
		}
	}
	return absentTime, returnedTime
}

// repeatReports calls sendReport for each epoch, once in each endedReportInterval. An expired report waits for the
// return of the relays that have left during its session, because they may hold a lower epoch.
func (e *endedEpochs) repeatReports(
	now time.Time, members *membership.Snapshot, sessionLifetime time.Duration, sendReport func(epochAnnouncement),
) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if now.Before(e.reportTime) {
		return
	}
	e.reportTime = now.Add(endedReportInterval)
	maps.DeleteFunc(e.absences, func(_ ids.RelayID, a absence) bool { return a.endTime.Sub(a.startTime) > sessionLifetime })
	absentTime, returnedTime := e.updateAbsences(now, members)
	for session, ended := range e.epochs {
		sessionStart, isSessionValid := ended.sessionExpiry.Add(-sessionLifetime), now.Before(ended.sessionExpiry)
		switch {
		case now.Before(ended.expiry), isSessionValid && sessionStart.Before(returnedTime):
			sendReport(epochAnnouncement{session, ended.epoch, epochConfirmed})
		case !isSessionValid || !sessionStart.Before(absentTime) || len(e.epochs) > maxWaitingReportCount:
			delete(e.epochs, session)
		}
	}
}

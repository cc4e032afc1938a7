package native

import (
	"cmp"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

const (
	// A resumed connection reports its epoch at each stage, and again after firstReportInterval, doubling up to
	// maxReportInterval. The repeats repair lost reports, and reach the successor of a registrar that has died.
	firstReportInterval = time.Second
	maxReportInterval   = 16 * time.Second
	// reportLifetime lets a session's record survive two lost reports in a row.
	reportLifetime = 3*maxReportInterval + firstReportInterval
)

// epochReport is the payload of membership.KindEpochReport, in big-endian order. A later version may append fields.
type epochReport struct {
	Announcement epochAnnouncement
	// Relay holds the epoch. It is 0 in the zero value, which stands for no report.
	Relay ids.RelayID
}

// epochRecord holds a session's highest reported epoch of each stage.
type epochRecord [epochStageCount]epochReport

// epochRegistry is a relay's state as a registrar: which relays hold its sessions' resumed epochs. It passes each
// report on to the relays of the epochs that it supersedes, so a viewer cannot keep an epoch by not naming its relay.
// Epoch 0 needs no report, because it is at the registrar. See journal/epoch-ownership.md.
type epochRegistry struct {
	mutex sync.Mutex
	// records has the sessions that were reported since rotationTime, and previousRecords those of the period before.
	records, previousRecords map[ids.SessionID]epochRecord
	rotationTime             time.Time
}

// expireRecords forgets each session one to two reportLifetimes after its last report.
func (r *epochRegistry) expireRecords(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Sub(r.rotationTime) >= reportLifetime {
		r.rotationTime = now
		r.previousRecords = r.records
		r.records = map[ids.SessionID]epochRecord{}
	}
}

// addReport calls announce for each relay that holds the lower of the reported epoch and a recorded one.
func (r *epochRegistry) addReport(report epochReport, announce func(epochAnnouncement, ...ids.RelayID)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reported := report.Announcement
	record := cmp.Or(r.records[reported.Session], r.previousRecords[reported.Session])
	for _, known := range record {
		switch {
		case known == (epochReport{}):
		case known.Announcement.Epoch < reported.Epoch:
			announce(reported, known.Relay)
		case known.Announcement.Epoch > reported.Epoch:
			announce(known.Announcement, report.Relay)
		}
	}
	if reported.Epoch >= record[reported.Stage].Announcement.Epoch {
		record[reported.Stage] = report
	}
	r.records[reported.Session] = record
}

// reportSchedule times the repeats of a resumed session's epochReport. The zero value has none.
type reportSchedule struct {
	nextTime time.Time
	interval time.Duration
	stage    epochStage
}

// announceEpoch tells this relay, the session's registrar and previousRelays that the resume has reached a new stage.
func (s *session) announceEpoch(now time.Time, stage epochStage, previousRelays []ids.RelayID) {
	announcement := epochAnnouncement{s.ID, s.Epoch, stage}
	s.server.ownership.stopEarlierEpochs(announcement)
	s.server.ownership.sendAnnouncement(announcement, previousRelays...)
	s.server.ownership.sendReport(announcement)
	s.epochReports = reportSchedule{nextTime: now.Add(firstReportInterval), interval: firstReportInterval, stage: stage}
}

// repeatEpochReport sends the report of a resumed connection again if that is due.
func (s *session) repeatEpochReport(now time.Time) {
	schedule := &s.epochReports
	if schedule.interval > 0 && !now.Before(schedule.nextTime) {
		s.server.ownership.sendReport(epochAnnouncement{s.ID, s.Epoch, schedule.stage})
		schedule.interval = min(2*schedule.interval, maxReportInterval)
		// All repeats fall on whole seconds, so that they share datagrams.
		schedule.nextTime = now.Add(schedule.interval - time.Duration(now.Nanosecond()))
	}
}

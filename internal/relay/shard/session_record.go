package shard

import (
	"cmp"
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
)

// MeasuredPeer is a Peer that contributes its sender's measurements to the session's record.
type MeasuredPeer interface {
	MeasureDelivery() sessionlog.Delivery
	GetInputTime() time.Time
}

// endReasons names the statuses of Close whose own names do not say why a session ended.
var endReasons = [control.StatusCount]sessionlog.EndReason{
	control.StatusOK:                sessionlog.EndTimeout,
	control.StatusRedirect:          sessionlog.EndMoved,
	control.StatusRetryAfter:        sessionlog.EndNoCapacity,
	control.StatusUnknownConnection: sessionlog.EndRelayStopped,
}

// CloseSilently ends a session whose remote side needs no reason.
func (s *Session) CloseSilently(now time.Time, reason sessionlog.EndReason) {
	s.Activity.EndReason = reason
	s.Close(now, control.StatusOK)
}

// RecordPlayback takes the untrusted report of an open session's viewer.
func (s *Session) RecordPlayback(report sessionlog.Playback) {
	group := s.shard.group
	age := group.GetWallTime().Sub(s.StartTime)
	group.SessionLog.MergeReport(&s.Activity.Playback, report, age+s.Activity.MaxEarlierTime)
}

// RecordRestart counts a change of the remote side's address.
func (s *Session) RecordRestart() {
	s.Activity.RestartCount++
	s.shard.group.Metrics.Restarts.Inc()
}

// LogEntry is nil until a viewer's open session closes. It is set when Peer.Release runs.
func (s *Session) LogEntry() *sessionlog.Entry { return s.logEntry }

func (s *Session) recordEnd(now time.Time, status control.Status) {
	if s.state == StatePending || s.Kind.Role() != admission.RoleViewer {
		return
	}
	record := s.buildRecord()
	record.EndTime = s.shard.group.GetWallTime()
	record.EndReason = cmp.Or(record.EndReason, endReasons[status], sessionlog.EndReason(status.String()))
	s.logEntry = s.shard.group.SessionLog.AddRecord(now, record)
}

func (s *Session) buildRecord() sessionlog.Record {
	record := sessionlog.Record{
		ID: s.ID, Epoch: s.Epoch, Kind: s.Kind.String(), Show: s.Show, IsSilent: s.state == StateSilent,
		SubjectHash: s.Identity.SubjectHash, TokenIDHash: s.Identity.TokenIDHash,
		Path: s.peer.Path(), StartTime: s.StartTime, Activity: s.Activity,
	}
	if peer, isMeasured := s.peer.(MeasuredPeer); isMeasured {
		record.Delivery = peer.MeasureDelivery()
	}
	return record
}

// VisitOpenRecords calls visit, on the caller's goroutine, with the record of each open session.
func (g *Group) VisitOpenRecords(ctx context.Context, visit func(*sessionlog.Record)) error {
	for _, shard := range g.shards {
		records, err := Call(ctx, shard, func(time.Time) ([]sessionlog.Record, error) {
			records := make([]sessionlog.Record, 0, len(shard.sessions))
			for session := range shard.sessions {
				records = append(records, session.buildRecord())
			}
			return records, nil
		})
		if err != nil {
			return err
		}
		for index := range records {
			visit(&records[index])
		}
	}
	return nil
}

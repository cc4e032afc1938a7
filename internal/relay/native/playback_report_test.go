package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
	"github.com/liverelay/liverelay/internal/support/metric/metrictest"
)

func TestRecordSaysWhyTheSessionEnded(t *testing.T) {
	for expected, endSession := range map[sessionlog.EndReason]func(*scriptedViewer, control.Update){
		sessionlog.EndLeft: func(v *scriptedViewer, update control.Update) {
			update.Leave = true
			v.send(v.buildUpdate(update))
		},
		sessionlog.EndMoved: func(v *scriptedViewer, update control.Update) {
			v.send(v.buildUpdate(update))
			v.acceptFlight(v.send(v.buildResume(1)))
			v.send(v.buildUpdate(control.Update{}))
		},
		sessionlog.EndTimeout: func(v *scriptedViewer, update control.Update) { v.send(v.buildUpdate(update)) },
		"show_ended": func(v *scriptedViewer, update control.Update) {
			v.h.accessStatus = control.StatusShowEnded
			v.h.advanceTime(time.Second)
			update.Leave = true
			v.send(v.buildUpdate(update))
		},
	} {
		h := newHarness(t, 10)
		v := h.joinViewer()
		h.advanceTime(2 * time.Second)
		endSession(v, control.Update{FreezeTime: time.Second, FreezeCount: 3})
		h.advanceTime(ConsentTimeout + time.Second)
		var records []sessionlog.Record
		h.server.group.SessionLog.VisitRecords(func(record *sessionlog.Record) {
			if record.Epoch == 0 {
				records = append(records, *record)
			}
		})
		if len(records) != 1 || records[0].EndReason != expected || records[0].Playback.FreezeCount != 3 {
			t.Errorf("records = %+v, expected one with reason %s and 3 freezes", records, expected)
		}
		if !h.IsIdle() {
			t.Errorf("%s: the handler still holds a connection", expected)
		}
	}
}

// The viewer has an acknowledgement for 3 s of the first connection's 8 s, and has watched for 15 s in all.
func TestCorrectionRemovesWhatTheNextConnectionReportsAgain(t *testing.T) {
	for _, isLogged := range []bool{false, true} {
		h := newHarness(t, 10)
		log := h.server.group.SessionLog
		v := h.joinViewer()
		h.advanceTime(8 * time.Second)
		v.send(v.buildUpdate(control.Update{WatchTime: 8 * time.Second, FreezeTime: time.Second, FreezeCount: 1}))
		v.acceptFlight(v.send(v.buildResume(1)))
		update := control.Update{WatchTime: 6 * time.Second, FreezeTime: time.Second, FreezeCount: 1}
		v.send(v.buildUpdate(update))
		if isLogged {
			log.Flush()
		}
		update.Corrections = []control.PlaybackCorrection{{Relay: h.server.group.RelayID, Session: v.grant.Session, WatchTime: 3 * time.Second}}
		v.send(v.buildUpdate(update))
		expected := sessionlog.Playback{WatchTime: 3 * time.Second}
		var actual sessionlog.Playback
		for deadline := time.Now().Add(20 * time.Second); actual != expected; {
			if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
				t.Fatalf("isLogged = %t: the first record has %+v, expected %+v", isLogged, actual, expected)
			}
			log.Flush()
			log.VisitRecords(func(record *sessionlog.Record) { actual = record.Playback })
		}
		for _, update.WatchTime = range []time.Duration{7 * time.Second, 12 * time.Second} {
			v.send(v.buildUpdate(update))
		}
		if seconds := metrictest.ReadCounter(t, h.registry, "liverelay_viewer_watch_seconds_total"); seconds != 15 {
			t.Errorf("isLogged = %t: the metric has %v s of watch time, expected 15", isLogged, seconds)
		}
	}
}

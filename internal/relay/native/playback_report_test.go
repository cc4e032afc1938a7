package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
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

package viewer

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func TestPollBeforeUnreadInputStartsNoResume(t *testing.T) {
	for pause := 200 * time.Millisecond; pause <= time.Second; pause += 50 * time.Millisecond {
		s := startPlaying(t)
		var unread [][]byte
		s.dropDatagram = func(d queuedDatagram) bool {
			if d.direction == link.Downlink {
				unread = append(unread, d.data)
			}
			return d.direction == link.Downlink
		}
		s.runFor(cleanRTT / 2)
		s.isSuspended = true
		s.runFor(pause)
		s.isSuspended, s.dropDatagram = false, nil
		s.engine.Poll(s.Now(), s)
		for _, data := range unread {
			s.engine.HandleDatagram(s.Now(), udpio.Path{Remote: s.connected.Path.Remote}, data)
		}
		s.runFor(2 * time.Second)
		s.requirePlaying(1, 0)
		if count := len(s.listEvents(EventAttemptStarted, control.KindResume)); count > 0 {
			s.failf("%d resumes after a pause of %v, expected none", count, pause)
		}
	}
}

func TestViewerThatAlwaysPollsLateDetectsSilence(t *testing.T) {
	s := startPlaying(t)
	for range 2 {
		s.isSuspended = true
		s.runOffline(600 * time.Millisecond)
		s.engine.Poll(s.Now(), s)
	}
	if s.engine.recovery == nil {
		s.failf("no recovery after two late polls without input")
	}
}

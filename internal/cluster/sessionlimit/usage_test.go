package sessionlimit

import (
	"encoding/binary"
	"testing"
	"time"
)

// behavior is what each viewer of one subject does: it starts every period, and is reported for playTime.
type behavior struct {
	viewerCount               int
	period, playTime, backlog time.Duration
	// sessionCount sessions are resumed in turn until they are closed. With 0, each start is a join.
	sessionCount int
	changesShow  bool
}

// simulate returns the mean number of streams that the viewers get in 5 minutes, and how many sessions were closed.
// Another limit-1 older sessions of the subject play throughout.
func (b behavior) simulate(limit int) (streamCount float64, closedCount int) {
	const step, duration = 50 * time.Millisecond, 5 * time.Minute
	sessions, isClosed := newTable(limit), map[Session]bool{}
	var mediaTime time.Duration
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		now, isReportDue := time.Unix(0, 0).Add(elapsed), elapsed%reportInterval == 0
		reportSession := func(session Session, started start) {
			if !isClosed[session] && sessions.addReport(now, session, started) != verdictAllowed {
				isClosed[session] = true
			}
		}
		for index := range b.viewerCount {
			viewerTime := elapsed - (b.period * time.Duration(index) / time.Duration(b.viewerCount)).Truncate(step)
			startIndex, playedTime := int(viewerTime/b.period), viewerTime%b.period
			if viewerTime < 0 || playedTime >= b.playTime {
				continue
			}
			if b.sessionCount > 0 {
				startIndex %= b.sessionCount
			}
			session := Session{Expiry: int64(startIndex*b.viewerCount + index)}
			receivedTime := step
			if playedTime == 0 {
				started := start{ShowHash: [16]byte{1}, Backlog: b.backlog}
				if b.changesShow {
					binary.BigEndian.PutUint32(started.ShowHash[1:], uint32(startIndex))
				}
				reportSession(session, started)
				receivedTime += b.backlog
			}
			if isReportDue {
				reportSession(session, start{})
			}
			if !isClosed[session] {
				mediaTime += receivedTime
			}
		}
		if isReportDue {
			for index := range limit - 1 {
				reportSession(Session{Expiry: int64(-1 - index)}, start{})
			}
			sessions.removeExpired(now)
		}
	}
	return mediaTime.Seconds() / duration.Seconds(), len(isClosed)
}

func TestSubjectGetsAboutOneStreamPerAllowedSession(t *testing.T) {
	const second, millisecond = time.Second, time.Millisecond
	for name, viewers := range map[string]behavior{
		"pause and resume":        {period: 14 * second, playTime: 7 * second, backlog: second, sessionCount: 1},
		"four sessions in turn":   {period: 5 * second, playTime: 5 * second, sessionCount: 4},
		"rejoin within the grace": {period: 7 * second, playTime: 7 * second},
		"rejoin for each GOP":     {period: 2 * second, playTime: 100 * millisecond, backlog: 1900 * millisecond},
		"resume for each GOP": {
			period: 2 * second, playTime: 200 * millisecond, backlog: 1800 * millisecond, sessionCount: 1,
		},
	} {
		viewers.viewerCount = 8
		streamCount, _ := viewers.simulate(1)
		if t.Logf("%s: %.2f streams", name, streamCount); streamCount > 1.3 {
			t.Errorf("%s: %.2f streams, expected at most 1.3", name, streamCount)
		}
	}
}

func TestOneDevicePerAllowedSessionIsNeverClosed(t *testing.T) {
	const second = time.Second
	for name, viewer := range map[string]behavior{
		"swipes twice a second":     {period: second / 2, playTime: second / 2, changesShow: true},
		"swipes every 3 s":          {period: 3 * second, playTime: 3 * second, changesShow: true},
		"reloads every 20 s":        {period: 20 * second, playTime: 20 * second},
		"changes relay every 3 s":   {period: 3 * second, playTime: 3 * second, backlog: second / 3, sessionCount: 1},
		"resumes after each outage": {period: 15 * second, playTime: 15 * second, backlog: 2 * second, sessionCount: 1},
	} {
		viewer.viewerCount = 1
		for _, limit := range []int{1, 2, 100} {
			if _, closedCount := viewer.simulate(limit); closedCount > 0 {
				t.Errorf("%s, limit %d: %d sessions were closed, expected none", name, limit, closedCount)
			}
		}
	}
}

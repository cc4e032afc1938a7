package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/store"
)

func TestRestartAfterALostNoticeGetsItsStatus(t *testing.T) {
	for _, status := range []control.Status{control.StatusSessionLimit, control.StatusRevoked, control.StatusShowEnded} {
		h := newHarness(t, 10)
		v := h.joinViewer()
		h.connections[v.connection].session.Close(h.Now(), status)
		h.advanceTime(time.Minute)
		v.path = h.newPath()
		response := h.requireStatus(v.send(v.buildRestart()), status)
		if !response.VerifyIntegrity(control.DeriveConnectionKey(v.secret, control.HashToken(v.token), v.counter)) {
			t.Errorf("the answer with status %s is not authentic", status)
		}
		v.token = "another token"
		h.requireStatus(v.send(v.buildRestart()), control.StatusUnknownConnection)
	}
}

func TestResumeOfASessionThatAnotherRelayEvictedGetsItsStatus(t *testing.T) {
	h := newHarness(t, 10)
	v := h.joinViewer()
	v.send(v.buildUpdate(control.Update{Leave: true}))
	reason := shard.CloseReason{Status: control.StatusSessionLimit, Text: "session_limit"}
	h.server.group.RecordCloseReason(h.Now(), shard.FormatSessionKey(v.grant.Session), reason)
	h.advanceTime(5 * time.Minute)
	h.requireStatus(v.send(v.buildResume(1)), control.StatusSessionLimit)
}

// Each restart comes from a new address and asks for the last 1.2 s.
func TestRestartsRepeatLittleMediaUnderASessionLimit(t *testing.T) {
	const frameInterval, rewoundFrameCount, frameCount = 100 * time.Millisecond, 12, 600
	h := newHarness(t, 10)
	h.server.options.MaxSessionsPerSubject = 1
	var reportedTime time.Duration
	h.server.options.OnResume = func(_ shard.Descriptor, backlog time.Duration) { reportedTime += backlog }
	v := h.newViewerOf("user")
	v.acceptFlight(v.send(v.buildJoin()))
	v.acceptGrant(v.send(v.buildHello()))
	c := h.connections[v.connection]
	for index := range frameCount {
		h.publication.AppendFrame(&media.Frame{
			Track: media.FirstVideoTrack, Keyframe: index%20 == 0, Data: make([]byte, 100),
			CaptureTime: h.Now().UnixMicro(), ArrivalTime: h.Now(),
		})
		h.advanceTime(frameInterval)
		if index < rewoundFrameCount {
			continue
		}
		continuation := chunk.Continuation{Path: chunk.PathStatus{RTT: 20 * time.Millisecond, Bitrate: 16_000_000}}
		continuation.Next[media.FirstVideoTrack] = c.session.Feed().Stream.GetLatest(media.FirstVideoTrack).Position - rewoundFrameCount + 1
		v.counter++
		restart := control.Request{
			Kind: control.KindRestart, Transaction: control.NewTransactionID(v.connection), Connection: v.connection,
			Counter: v.counter, Continuation: continuation.Append(nil),
		}
		path := h.newPath()
		response := h.sendDatagram(path, restart.Encode(control.DeriveConnectionKey(v.secret, control.HashToken(v.token), v.counter), requestSize))
		if response.Status == control.StatusOK {
			v.path, v.challenge = path, response.Challenge
		}
		v.send(v.buildUpdate(control.Update{}))
	}
	streamCount := float64(c.media.sender.GetStatistics().FrameCount) / frameCount
	if streamCount < 1 || streamCount > 1.5 || reportedTime < 5*time.Second {
		t.Errorf("sent %.2f streams and reported %s, expected 1 to 1.5 and at least 5 s", streamCount, reportedTime)
	}
}

func TestRecordsKeepTheWatchTimeFromBeforeAResume(t *testing.T) {
	h := newHarness(t, 10)
	v := h.joinViewer()
	h.advanceTime(4 * time.Second)
	v.acceptFlight(v.send(v.buildResume(1)))
	v.send(v.buildUpdate(control.Update{WatchTime: 4 * time.Second}))
	h.advanceTime(2 * time.Second)
	v.send(v.buildUpdate(control.Update{Leave: true, WatchTime: 6 * time.Second, FreezeTime: 3 * time.Second}))
	var total sessionlog.Playback
	h.server.group.SessionLog.VisitRecords(func(record *sessionlog.Record) {
		total.WatchTime += record.Playback.WatchTime
		total.FreezeTime += record.Playback.FreezeTime
	})
	if expected := (sessionlog.Playback{WatchTime: 6 * time.Second, FreezeTime: 3 * time.Second}); total != expected {
		t.Errorf("the records add up to %+v, expected %+v", total, expected)
	}
}

func TestPostponedSubjectGetsARetryAfterAndNoMedia(t *testing.T) {
	h := newHarness(t, 10)
	h.publishKeyframe()
	resuming, joining := h.joinViewer(), h.newViewer()
	h.server.options.IsPostponed = func([16]byte, string) bool { return true }
	resuming.path = h.newPath()
	h.requireStatus(resuming.send(resuming.buildResume(1)), control.StatusRetryAfter)
	joining.acceptFlight(joining.send(joining.buildJoin()))
	h.requireStatus(joining.send(joining.buildHello()), control.StatusRetryAfter)
	for _, v := range []*scriptedViewer{resuming, joining} {
		if _, packetCount := h.takeOutput(v.path); packetCount > 0 {
			t.Errorf("a postponed viewer got %d media packets", packetCount)
		}
	}
}

func TestBacklogOfALongGOPDoesNotBlockARestart(t *testing.T) {
	h := newHarness(t, 10)
	h.server.options.MaxSessionsPerSubject = 1
	for index := range 120 {
		h.publication.AppendFrame(&media.Frame{
			Track: media.FirstVideoTrack, Keyframe: index == 0, Data: make([]byte, 100),
			CaptureTime: h.Now().UnixMicro(), ArrivalTime: h.Now(),
		})
		h.advanceTime(100 * time.Millisecond)
	}
	v := h.newViewerOf("user")
	v.acceptFlight(v.send(v.buildJoin()))
	v.acceptGrant(v.send(v.buildHello()))
	h.advanceTime(time.Second)
	if sentTime := h.connections[v.connection].media.sender.GetSentMediaTime(); sentTime < maxMediaExcess+2*time.Second {
		t.Fatalf("sent %v of the GOP, expected over %v", sentTime, maxMediaExcess+2*time.Second)
	}
	restart := control.Request{
		Kind: control.KindRestart, Transaction: control.NewTransactionID(v.connection), Connection: v.connection, Counter: 1,
	}
	key := control.DeriveConnectionKey(v.secret, control.HashToken(v.token), 1)
	if status := h.sendDatagram(h.newPath(), restart.Encode(key, requestSize)).Status; status != control.StatusOK {
		t.Errorf("status = %v, expected ok", status)
	}
}

func TestFirstPriorAgeCountsAfterAnOutage(t *testing.T) {
	h := newHarness(t, 10)
	v := h.joinViewer()
	h.advanceTime(6 * time.Second)
	v.send(v.buildUpdate(control.Update{PriorAge: time.Minute}))
	v.send(v.buildUpdate(control.Update{PriorAge: time.Hour}))
	if actual := h.connections[v.connection].session.PriorAge; actual != time.Minute {
		t.Errorf("PriorAge = %v, expected %v", actual, time.Minute)
	}
}

// After the status spent, the SDK of 0.3.0 joins again without an age, and is then the subject's newest session.
func TestEvictedSessionLearnsItsStatusAtARelayThatStartedLater(t *testing.T) {
	for _, storeOutage := range []time.Duration{0, 3 * time.Second} {
		first := newHarness(t, 10)
		tickets := newExpiringStore(first, 1)
		first.server.options.Store = tickets
		evicted, other := first.joinViewer(), first.joinViewer()
		if storeOutage > 0 {
			first.server.options.Store, first.store.err = first.store, store.ErrNoQuorum
		}
		first.connections[evicted.connection].session.Close(first.Now(), control.StatusSessionLimit)
		first.advanceTime(storeOutage)
		first.server.options.Store = tickets
		first.advanceTime(storeOutage)
		resumeAtNewRelay := func(v *scriptedViewer, epoch ids.Epoch, expected control.Status) {
			v.h = first.addRelay()
			v.h.server.options.MaxSessionsPerSubject = 1
			v.h.requireStatus(v.send(v.buildResume(epoch)), expected)
		}
		resumeAtNewRelay(evicted, 1, control.StatusSessionLimit)
		resumeAtNewRelay(evicted, 2, control.StatusSessionLimit)
		resumeAtNewRelay(other, 2, control.StatusOK)
		resumeAtNewRelay(other, 1, control.StatusSpent)
		resumeAtNewRelay(other, 2, control.StatusSpent)
		resumeAtNewRelay(other, 3, control.StatusOK)
	}
}

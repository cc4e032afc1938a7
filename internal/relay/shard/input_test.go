package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func buildProbe(receiveTime time.Time) []udpio.Datagram {
	request := control.Request{Kind: control.KindProbe, Show: testShow, Transaction: control.NewTransactionID(0)}
	return []udpio.Datagram{{Data: request.Encode(control.Key{}, control.MinJoinSize), ReceiveTime: receiveTime}}
}

func buildFeedbackBacklog() []udpio.Datagram {
	report := udpio.Datagram{Data: append([]byte{0x80, control.FeedbackPacketType}, make([]byte, 40)...)}
	return slices.Repeat([]udpio.Datagram{report}, SocketBatchSize)
}

func TestOnlyABacklogOfFeedbackDelaysThePolls(t *testing.T) {
	feedback := buildFeedbackBacklog()
	requests := slices.Repeat(buildProbe(time.Time{}), SocketBatchSize)
	for name, test := range map[string]struct {
		datagrams         []udpio.Datagram
		expectedReadCount int
	}{
		"some feedback":         {feedback[1:], 1},
		"a backlog of feedback": {feedback, maxReadsPerPoll},
		"a backlog of requests": {requests, 1},
		"both backlogs":         {slices.Concat(requests, feedback), 1},
	} {
		h := newHarness()
		h.addPeers(KindSDK, 1)
		readCount := 0
		for ; len(h.polled) == 0 && readCount <= maxReadsPerPoll; readCount++ {
			h.RunStep(h.now, test.datagrams)
		}
		if readCount != test.expectedReadCount {
			t.Errorf("%s: %d reads before the poll, expected %d", name, readCount, test.expectedReadCount)
		}
	}
}

func TestLateRequestsPrecedeThePolls(t *testing.T) {
	h := newHarness()
	h.addPeers(KindSDK, 1)
	readCount := 0
	for ; len(h.polled) == 0 && readCount <= maxBacklogReadsPerPoll; readCount++ {
		h.RunStep(h.now, slices.Repeat(buildProbe(h.now.Add(-backlogRequestAge)), SocketBatchSize))
	}
	if readCount != maxBacklogReadsPerPoll {
		t.Errorf("%d reads before the poll, expected %d", readCount, maxBacklogReadsPerPoll)
	}
}

func TestOnlyAStandingBacklogRefusesHandshakes(t *testing.T) {
	h := newHarness()
	for index, read := range []struct {
		delayMs, ageMs int
		hasBacklog     bool
	}{
		{0, 2000, false}, // A pause,
		{100, 900, false},
		{100, 10, false}, // whose requests are soon read.
		{400, 400, false},
		{100, 200, false},
		{200, 200, true}, // This backlog has lasted for standingBacklogDuration.
		{999, 0, true},
		{1, 0, false},
	} {
		h.now = h.now.Add(time.Duration(read.delayMs) * time.Millisecond)
		h.RunStep(h.now, buildProbe(h.now.Add(-time.Duration(read.ageMs)*time.Millisecond)))
		if h.HasRequestBacklog(h.now) != read.hasBacklog || h.datagramCount != index+1 {
			t.Errorf("read %d: HasRequestBacklog = %v and %d handled, expected %+v and all",
				index, h.HasRequestBacklog(h.now), h.datagramCount, read)
		}
	}
}

func TestOnlyLateCopiesThatPrecedeTheAnswerAreDropped(t *testing.T) {
	kinds := []control.Kind{control.KindJoin, control.KindResume, control.KindRestart, control.KindProbe, control.KindCheck}
	for _, kind := range kinds {
		h := newHarness()
		startTime := h.now
		request := control.Request{Kind: kind, Show: testShow, Transaction: control.NewTransactionID(0)}
		for index, read := range []struct {
			name              string
			receiveMs, readMs int
			isHandled         bool
		}{
			{"late request", 0, 2000, true},
			{"its late copy", 1000, 2001, false},
			{"a recent copy", 1900, 2002, true},
			{"a late copy that follows the answer", 2100, 3000, true},
		} {
			request.Transaction[len(request.Transaction)-1] = byte(index) // The send time.
			h.datagramCount, h.now = 0, startTime.Add(time.Duration(read.readMs)*time.Millisecond)
			h.RunStep(h.now, []udpio.Datagram{{
				Data:        request.Encode(control.Key{}, control.MinJoinSize),
				ReceiveTime: startTime.Add(time.Duration(read.receiveMs) * time.Millisecond),
			}})
			if (h.datagramCount == 1) != read.isHandled {
				t.Errorf("%v: %d handled, expected %+v", kind, h.datagramCount, read)
			}
		}
	}
}

func TestFeedbackDoesNotDelayAChildRelay(t *testing.T) {
	h := newHarness()
	h.addPeers(KindChildRelay, 1)
	if h.RunStep(h.now, buildFeedbackBacklog()); len(h.polled) != 1 {
		t.Errorf("%d polls, expected that of the child relay", len(h.polled))
	}
}

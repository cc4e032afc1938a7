package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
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

func TestOnlyAnOverloadedRelayDropsStaleRequests(t *testing.T) {
	for _, test := range []struct {
		servedCount           int
		age                   time.Duration
		isHandled, hasBacklog bool
	}{
		{1000, 2 * time.Second, true, false},
		{100, 100 * time.Millisecond, true, false},
		{100, 500 * time.Millisecond, true, true},
		{100, 2 * time.Second, false, true},
	} {
		h, _, _ := startSlowRelay(availability.Value{State: availability.Closed}, test.servedCount)
		h.runFor(2 * time.Second)
		h.RunStep(h.now, buildProbe(h.now.Add(-test.age)))
		if (h.datagramCount == 1) != test.isHandled || h.HasRequestBacklog(h.now) != test.hasBacklog ||
			h.HasRequestBacklog(h.now.Add(requestBacklogMemory)) {
			t.Errorf("%d handled, HasRequestBacklog = %v, expected %+v", h.datagramCount, h.HasRequestBacklog(h.now), test)
		}
	}
}

func TestStaleJoinsAndResumesAreStillAnswered(t *testing.T) {
	for _, kind := range []control.Kind{control.KindJoin, control.KindResume} {
		h, _, _ := startSlowRelay(availability.Value{State: availability.Closed}, 100)
		h.runFor(2 * time.Second)
		request := control.Request{Kind: kind, Show: testShow, Transaction: control.NewTransactionID(0)}
		data := request.Encode(control.Key{}, control.MinJoinSize)
		h.RunStep(h.now, []udpio.Datagram{{Data: data, ReceiveTime: h.now.Add(-2 * time.Second)}})
		if h.datagramCount != 1 || !h.HasRequestBacklog(h.now) {
			t.Errorf("%v: %d handled, HasRequestBacklog = %v, expected 1 and true",
				kind, h.datagramCount, h.HasRequestBacklog(h.now))
		}
	}
}

func TestDropsContinueUntilTheQueueIsShort(t *testing.T) {
	h, _, _ := startSlowRelay(availability.Value{State: availability.Closed}, 100)
	h.runFor(2 * time.Second)
	for index, read := range []struct{ ageMs, count, expectedHandledCount int }{
		{900, SocketBatchSize, 0},
		{200, SocketBatchSize, 0},
		{50, SocketBatchSize, SocketBatchSize},
		{700, SocketBatchSize, SocketBatchSize},
		{900, 1, 0}, // This read empties the socket.
		{200, 1, 1},
	} {
		h.datagramCount = 0
		h.RunStep(h.now, slices.Repeat(buildProbe(h.now.Add(-time.Duration(read.ageMs)*time.Millisecond)), read.count))
		if h.datagramCount != read.expectedHandledCount {
			t.Errorf("read %d: %d requests were handled, expected %+v", index, h.datagramCount, read)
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

package shard

import (
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// Feedback costs a tenth of a late poll, so up to maxReadsPerPoll socket batches of it precede a batch of polls.
	// See journal/deep-overload.md.
	maxReadsPerPoll = 6
	// maxBacklogReadsPerPoll batches empty a socket of late requests. A full socket drops the newest requests, whose
	// senders have given up the older ones.
	maxBacklogReadsPerPoll = 64
	// lateDatagramAge is how long the SDK waits for UDP after an answer over TCP.
	lateDatagramAge = 120 * time.Millisecond
)

// inputState describes a shard's recent reads.
type inputState struct {
	// readCount and handledCount cover the time since the latest polls. handledCount leaves out feedback.
	readCount, handledCount int
	backlog                 requestBacklog
}

// handleDatagrams reports whether the shard should read again before it polls. A sender whose feedback waits in the
// socket takes the path for dead, and so does a viewer whose request waits.
func (s *Shard) handleDatagrams(now time.Time, datagrams []udpio.Datagram) (shouldReadAgain bool) {
	input, feedbackCount := &s.input, 0
	var maxRequestAge time.Duration
	for index := range datagrams {
		datagram := &datagrams[index]
		receiveTime := datagram.GetReceiveTime(now)
		age := now.Sub(receiveTime)
		if age >= lateDatagramAge && !datagram.Path.TCP {
			s.group.lateDatagramTime.Store(now.UnixNano())
		}
		if srtp.IsRTCP(datagram.Data) {
			feedbackCount++
		} else if control.IsControl(datagram.Data) {
			maxRequestAge = max(maxRequestAge, age)
			if !input.backlog.admitRequest(now, receiveTime, datagram.Data) {
				s.CountDrop(DropStale)
				continue
			}
		}
		s.handler.HandleDatagram(now, datagram)
	}
	input.backlog.recordRead(now, maxRequestAge)
	input.readCount++
	input.handledCount += len(datagrams) - feedbackCount
	_, isUpstreamDue := s.scheduler[urgencyUpstream].LongestWait()
	maxReadCount := 1
	switch {
	case isUpstreamDue:
	case input.backlog.state != backlogNone && len(datagrams) >= s.group.BatchSize:
		maxReadCount = maxBacklogReadsPerPoll
	case feedbackCount >= s.group.BatchSize && input.handledCount < s.group.BatchSize:
		maxReadCount = maxReadsPerPoll
	}
	if input.readCount < maxReadCount {
		return true
	}
	input.readCount, input.handledCount = 0, 0
	return false
}

// IsUDPLate reports whether any shard has lately read a UDP datagram so late that TCP could overtake it.
func (g *Group) IsUDPLate(now time.Time) bool {
	return now.Sub(time.Unix(0, g.lateDatagramTime.Load())).Abs() < requestBacklogMemory
}

package shard

import (
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/overload"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// These limits keep the queues of the sockets short. See journal/deep-overload.md.
const (
	// Feedback and dropped requests cost a tenth of a late poll, so up to maxReadsPerPoll socket batches of them
	// precede a batch of polls.
	maxReadsPerPoll = 6
	// On an overloaded relay, a request that has waited for backlogRequestAge makes the shard refuse handshakes for
	// requestBacklogMemory. From maxRequestAge, the SDK has replaced a restart, probe or check with a newer one. A join or
	// resume still awaits its refusal (P7).
	backlogRequestAge    = 250 * time.Millisecond
	requestBacklogMemory = time.Second
	maxRequestAge        = 800 * time.Millisecond
	// lateDatagramAge is how long the SDK waits for UDP after an answer over TCP.
	lateDatagramAge = 120 * time.Millisecond
)

// inputState describes a shard's recent reads.
type inputState struct {
	// readCount and handledCount cover the time since the latest polls. handledCount leaves out feedback.
	readCount, handledCount int
	requestBacklogTime      time.Time
	isDroppingRequests      bool
}

// handleDatagrams reports whether the shard should read again before it polls. A sender whose feedback waits in the
// socket takes the path for dead, and so does a viewer whose request waits.
func (s *Shard) handleDatagrams(now time.Time, datagrams []udpio.Datagram) (shouldReadAgain bool) {
	input, cheapCount, staleCount := &s.input, 0, 0
	isOverloaded := s.group.Admission.Overload.Plan().Step >= overload.StepRenditions
	for index := range datagrams {
		datagram := &datagrams[index]
		age := now.Sub(datagram.GetReceiveTime(now))
		if age >= lateDatagramAge && !datagram.Path.TCP {
			s.group.lateDatagramTime.Store(now.UnixNano())
		}
		if srtp.IsRTCP(datagram.Data) {
			cheapCount++
		} else if isOverloaded && control.IsControl(datagram.Data) {
			if age >= backlogRequestAge {
				input.requestBacklogTime = now
			}
			// The drops continue until the queue is short, or every answer would be almost too late.
			input.isDroppingRequests = age >= maxRequestAge || input.isDroppingRequests && age >= backlogRequestAge/2
			if input.isDroppingRequests {
				staleCount++
				if !control.IsHandshakeRequest(datagram.Data) {
					cheapCount++
					s.CountDrop(DropStale)
					continue
				}
			}
		}
		s.handler.HandleDatagram(now, datagram)
	}
	input.isDroppingRequests = input.isDroppingRequests && staleCount >= s.group.BatchSize
	input.readCount++
	input.handledCount += len(datagrams) - cheapCount
	_, isUpstreamDue := s.scheduler[urgencyUpstream].LongestWait()
	hasCheapBacklog := cheapCount >= s.group.BatchSize && input.handledCount < s.group.BatchSize
	if hasCheapBacklog && !isUpstreamDue && input.readCount < maxReadsPerPoll {
		return true
	}
	input.readCount, input.handledCount = 0, 0
	return false
}

// HasRequestBacklog reports whether requests have lately arrived faster than the shard could answer them.
func (s *Shard) HasRequestBacklog(now time.Time) bool {
	return now.Sub(s.input.requestBacklogTime) < requestBacklogMemory
}

// IsUDPLate reports whether any shard has lately read a UDP datagram so late that TCP could overtake it.
func (g *Group) IsUDPLate(now time.Time) bool {
	return now.Sub(time.Unix(0, g.lateDatagramTime.Load())).Abs() < requestBacklogMemory
}

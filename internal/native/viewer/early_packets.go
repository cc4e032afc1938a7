package viewer

import (
	"bytes"
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// maxEarlyPackets covers the largest credit and the budget of the request's copies, in full-sized packets.
const maxEarlyPackets = 256

// expectsEarlyMedia reports whether the relay may send SRTP right behind its answer to t.
func expectsEarlyMedia(t *transaction) bool { return isResume(t) || t.request.Pass != nil }

// bufferEarlyPacket keeps packet if it may belong to a resume or a join whose server flight is late or lost. It
// reports whether it did.
func (table *transactionTable) bufferEarlyPacket(path udpio.Path, packet []byte) bool {
	var latest *transaction
	for _, t := range table.pending {
		if expectsEarlyMedia(t) && t.subject.Path.Remote == path.Remote {
			latest = t
		}
	}
	if latest == nil || len(latest.earlyPackets) == maxEarlyPackets {
		return false
	}
	latest.earlyPackets = append(latest.earlyPackets, udpio.Datagram{Path: path, Data: bytes.Clone(packet)})
	return true
}

// handleEarlyPackets handles the packets that have waited for the keys of t.
func (e *Engine) handleEarlyPackets(now time.Time, t *transaction) {
	for _, packet := range t.earlyPackets {
		e.HandleDatagram(now, packet.Path, packet.Data)
	}
}

package native

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
)

const (
	// recentRefusalCount covers a round trip at 5,000 refusals a second.
	recentRefusalCount = 1024
	// maxCopyDelay separates the SDK's second copy of a join from its retransmissions.
	maxCopyDelay = 20 * time.Millisecond
)

type recentRefusal struct {
	response *control.Response
	time     time.Time
}

// recentRefusals is a direct-mapped cache of the answers to refused or redirected joins. Without it, a copy could be
// admitted while its viewer is already joining an alternate, which wastes a handshake and a keyframe.
type recentRefusals [recentRefusalCount]recentRefusal

// findSlot skips the first byte, which selects the shard.
func (r *recentRefusals) findSlot(transaction control.TransactionID) *recentRefusal {
	return &r[binary.BigEndian.Uint16(transaction[1:])%recentRefusalCount]
}

func (r *recentRefusals) addRefusal(now time.Time, response *control.Response) {
	*r.findSlot(response.Transaction) = recentRefusal{response, now}
}

// findRefusal returns nil once the shortest retry-after has passed.
func (r *recentRefusals) findRefusal(
	now time.Time, transaction control.TransactionID,
) (response *control.Response, age time.Duration) {
	slot := r.findSlot(transaction)
	age = now.Sub(slot.time)
	if slot.response == nil || age >= admission.MinRetryAfter || slot.response.Transaction != transaction {
		return nil, 0
	}
	return slot.response, age
}

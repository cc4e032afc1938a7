package membership

import (
	"context"
	"encoding/binary"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/liverelay/liverelay/internal/ids"
)

// Nodes that start together gossip to the few members that they know so far, so some miss a description for good.
// memberlist repairs that in its periodic state exchange, which comes every 50 s among 400 members. Here a node whose
// view has stopped changing sends a digest of it to a few members, and one with another view exchanges state at once.

const (
	// A view is stable after comparisonInterval without a change. Until then, gossip may still explain a difference.
	comparisonInterval = 5 * gossipInterval
	// comparisonCount digests follow each change. A member gets none with probability e^-8.
	comparisonCount = 8
	digestSize      = 8
)

// viewComparison is the state of the comparisons.
type viewComparison struct {
	// changed signals a new topology.
	changed chan struct{}
	// stableDigest is 0 while the view changes, and while a difference is being repaired.
	stableDigest atomic.Uint64
}

func (c *viewComparison) restart() {
	c.stableDigest.Store(0)
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// compareViews has no timer while the topology is constant.
func (l *List) compareViews(ctx context.Context) {
	timer := time.NewTimer(comparisonInterval)
	defer timer.Stop()
	for sentCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-l.comparison.changed:
			sentCount = 0
		case <-timer.C:
			l.sendDigest()
			sentCount++
		}
		if sentCount < comparisonCount {
			timer.Reset(comparisonInterval)
		}
	}
}

func (l *List) sendDigest() {
	l.mutex.Lock()
	digest := hashDescription(l.selfID, l.metadata)
	for id, peer := range l.peers {
		digest += hashDescription(id, peer.node.Meta)
	}
	l.comparison.stableDigest.Store(digest)
	l.mutex.Unlock()
	if target, exists := l.pickOtherMember(); exists {
		l.SendMessage(target, kindViewDigest, l.address.AppendTo(binary.BigEndian.AppendUint64(nil, digest)))
	}
}

func hashDescription(id ids.RelayID, metadata []byte) uint64 {
	return uint64(id) ^ xxhash.Sum64(metadata)
}

// handleViewDigest starts at most one exchange per comparisonInterval.
func (l *List) handleViewDigest(payload []byte) {
	if len(payload) < digestSize {
		return
	}
	sender, err := netip.ParseAddrPort(string(payload[digestSize:]))
	digest := l.comparison.stableDigest.Load()
	if err == nil && digest != 0 && digest != binary.BigEndian.Uint64(payload) {
		l.comparison.restart()
		l.startExchange(sender)
	}
}

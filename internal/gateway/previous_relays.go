package gateway

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// previousRelaySlotCount takes 512 KiB. At 5,000 offers a second, an entry lasts 13 s on average.
const previousRelaySlotCount = 1 << 16

var viewerHashSeed = maphash.MakeSeed()

// previousRelayCache is a direct-mapped cache of the latest relay of each token and show. A slot holds the
// relay's ID XOR the key's hash, so a miss returns an ID that no relay has. See journal/gateway.md.
type previousRelayCache [previousRelaySlotCount]atomic.Uint64

func hashViewer(request *signaling.CreateSessionRequest) uint64 {
	return maphash.Comparable(viewerHashSeed, request.Identity.TokenHash) ^ maphash.String(viewerHashSeed, request.Show)
}

func (c *previousRelayCache) getRelay(request *signaling.CreateSessionRequest) ids.RelayID {
	hash := hashViewer(request)
	return ids.RelayID(c[hash%previousRelaySlotCount].Load() ^ hash)
}

func (c *previousRelayCache) setRelay(request *signaling.CreateSessionRequest, relay ids.RelayID) {
	hash := hashViewer(request)
	c[hash%previousRelaySlotCount].Store(uint64(relay) ^ hash)
}

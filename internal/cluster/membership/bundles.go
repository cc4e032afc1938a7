package membership

import (
	"math"
	"sync"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/liverelay/liverelay/internal/ids"
)

// bundleInterval is the longest that a message about a session waits for others to the same member. A superseded epoch
// sends for longer than that anyway, until its viewer's feedback is overdue. See journal/resume-cost.md.
const bundleInterval = 50 * time.Millisecond

// bundler packs the small messages that each join or resume causes into few datagrams. A message after a quiet
// bundleInterval leaves at once. It is safe for concurrent use.
type bundler struct {
	// sendBundle must not block, or retain payload.
	sendBundle func(to ids.RelayID, payload []byte)

	mutex sync.Mutex
	// payloads is nil unless a flush is scheduled. A payload is a sequence of messages, each after its one-byte size.
	payloads map[ids.RelayID][]byte
}

func canBundle(kind byte, payload []byte) bool {
	isPerSession := kind == KindEpochStarted || kind == KindEpochReport || kind == KindSubjectSession ||
		kind == KindPlaybackCorrection
	return isPerSession && len(payload) < math.MaxUint8
}

func (b *bundler) addMessage(to ids.RelayID, kind byte, payload []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	bundle := b.payloads[to]
	if len(bundle)+2+len(payload) > MaxPayloadSize {
		b.sendBundle(to, bundle)
		bundle = bundle[:0]
	}
	bundle = append(append(bundle, byte(1+len(payload)), kind), payload...)
	if b.payloads != nil {
		b.payloads[to] = bundle
		return
	}
	b.sendBundle(to, bundle)
	b.payloads = map[ids.RelayID][]byte{}
	time.AfterFunc(bundleInterval, b.flushBundles)
}

func (b *bundler) flushBundles() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.payloads) == 0 {
		b.payloads = nil
		return
	}
	for to, bundle := range b.payloads {
		b.sendBundle(to, bundle)
	}
	clear(b.payloads)
	time.AfterFunc(bundleInterval, b.flushBundles)
}

// splitBundle calls handle for each whole message of bundle.
func splitBundle(bundle cryptobyte.String, handle func(message []byte)) {
	var message cryptobyte.String
	for bundle.ReadUint8LengthPrefixed(&message) {
		handle(message)
	}
}

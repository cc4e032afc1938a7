// Package x25519batch answers several X25519 key exchanges (RFC 7748) at once: eight with AVX-512 IFMA, and four with
// AVX2. A batch takes about 1.6 times as long as one multiplication in circl, which other processors use.
// See journal/join-cost.md.
package x25519batch

import (
	"crypto/rand"
	"slices"

	"github.com/cloudflare/circl/dh/x25519"
)

// MaxBatchSize is the most exchanges that share their work.
const MaxBatchSize = 8

// Key is a scalar or a u-coordinate.
type Key = x25519.Key

// Exchange is the responder's side of one key exchange.
type Exchange struct {
	PeerPublic Key
	// Public and Secret are the results. Secret is zero if PeerPublic has a low order, and the caller must then reject it.
	Public, Secret Key
}

// product is the multiplication in one lane.
type product struct{ scalar, point, result Key }

// Responder uses each of its keys for one exchange. The zero value is ready. It is not safe for concurrent use.
type Responder struct {
	// unusedKeys are products of the base point, from the lanes that earlier batches left free.
	unusedKeys  [2 * MaxBatchSize]product
	unusedCount int
}

// Respond sets the results of exchanges.
func (r *Responder) Respond(exchanges []Exchange) {
	if laneCount == 0 {
		for index := range exchanges {
			exchange, private := &exchanges[index], generateScalar()
			x25519.KeyGen(&exchange.Public, &private)
			x25519.Shared(&exchange.Secret, &private, &exchange.PeerPublic)
		}
		return
	}
	for batch := range slices.Chunk(exchanges, laneCount) {
		r.respondInLanes(batch)
	}
}

func (r *Responder) respondInLanes(exchanges []Exchange) {
	var lanes [MaxBatchSize]product
	if r.unusedCount < len(exchanges) {
		r.multiplyAndRefill(&lanes, 0)
	}
	for index := range exchanges {
		r.unusedCount--
		key := &r.unusedKeys[r.unusedCount]
		lanes[index], exchanges[index].Public = product{scalar: key.scalar, point: exchanges[index].PeerPublic}, key.result
		*key = product{}
	}
	if len(exchanges) == 1 {
		x25519.Shared(&lanes[0].result, &lanes[0].scalar, &lanes[0].point)
	} else {
		r.multiplyAndRefill(&lanes, len(exchanges))
	}
	for index := range exchanges {
		exchanges[index].Secret = lanes[index].result
	}
}

// multiplyAndRefill computes the first usedCount lanes, and generates keys in the others.
func (r *Responder) multiplyAndRefill(lanes *[MaxBatchSize]product, usedCount int) {
	newKeys := lanes[usedCount:min(laneCount, usedCount+len(r.unusedKeys)-r.unusedCount)]
	for index := range newKeys {
		newKeys[index] = product{scalar: generateScalar(), point: Key{9}}
	}
	multiplyLanes(lanes[:usedCount+len(newKeys)])
	r.unusedCount += copy(r.unusedKeys[r.unusedCount:], newKeys)
}

func generateScalar() (scalar Key) {
	_, _ = rand.Read(scalar[:]) // crypto/rand.Read never returns an error.
	return scalar
}

package x25519batch

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// computeExpected uses the standard library, which returns an error in place of a zero secret.
func computeExpected(t *testing.T, private, peerPublic Key) (secret Key) {
	t.Helper()
	privateKey, err := ecdh.X25519().NewPrivateKey(private[:])
	if err != nil {
		t.Fatal(err)
	}
	publicKey, err := ecdh.X25519().NewPublicKey(peerPublic[:])
	if err != nil {
		t.Fatal(err)
	}
	shared, _ := privateKey.ECDH(publicKey)
	copy(secret[:], shared)
	return secret
}

// forEachLaneCount runs test with each implementation that this processor has, from minCount lanes.
func forEachLaneCount(t *testing.T, minCount int, test func(*testing.T)) {
	t.Helper()
	supportedCount := laneCount
	defer func() { laneCount = supportedCount }()
	for _, laneCount = range []int{0, MaxBatchSize / 2, MaxBatchSize} {
		if laneCount < minCount {
			continue
		}
		t.Run(fmt.Sprint(laneCount, " lanes"), func(t *testing.T) {
			if laneCount > supportedCount {
				t.Skip("the processor lacks the instructions")
			}
			test(t)
		})
	}
}

// checkExchanges plays the peers of exchanges, and adds the responder's keys to publicKeys.
func checkExchanges(t *testing.T, responder *Responder, peerScalars []Key, publicKeys map[Key]bool) {
	t.Helper()
	exchanges := make([]Exchange, len(peerScalars))
	for index, scalar := range peerScalars {
		exchanges[index].PeerPublic = computeExpected(t, scalar, Key{9})
	}
	responder.Respond(exchanges)
	for index, exchange := range exchanges {
		if expected := computeExpected(t, peerScalars[index], exchange.Public); exchange.Secret != expected || expected == (Key{}) {
			t.Fatalf("secret %d of %d = %x, expected a nonzero %x", index, len(exchanges), exchange.Secret, expected)
		}
		if publicKeys[exchange.Public] {
			t.Fatalf("exchange %d of %d repeats the key %x", index, len(exchanges), exchange.Public)
		}
		publicKeys[exchange.Public] = true
	}
}

func TestBatchesOfAnySizeAgreeWithTheirPeersUnderNewKeys(t *testing.T) {
	forEachLaneCount(t, 0, func(t *testing.T) {
		var responder Responder
		source, publicKeys := rand.NewChaCha8([32]byte{1}), map[Key]bool{}
		for range 60 {
			peerScalars := make([]Key, source.Uint64()%(MaxBatchSize+1))
			for index := range peerScalars {
				_, _ = source.Read(peerScalars[index][:])
			}
			checkExchanges(t, &responder, peerScalars, publicKeys)
		}
	})
}

func TestPeerOfLowOrderGetsAZeroSecret(t *testing.T) {
	forEachLaneCount(t, 0, func(t *testing.T) {
		for count := 1; count <= MaxBatchSize; count++ {
			exchanges := make([]Exchange, count)
			exchanges[0].PeerPublic = Key{1}
			new(Responder).Respond(exchanges)
			if exchanges[0].Secret != (Key{}) {
				t.Errorf("secret in a batch of %d = %x, expected zero", count, exchanges[0].Secret)
			}
		}
	})
}

// checkProducts compares the vector code with the standard library.
func checkProducts(t *testing.T, products []product) {
	t.Helper()
	forEachLaneCount(t, 1, func(t *testing.T) {
		for lanes := range slices.Chunk(slices.Clone(products), laneCount) {
			multiplyLanes(lanes)
			for index, lane := range lanes {
				if expected := computeExpected(t, lane.scalar, lane.point); lane.result != expected {
					t.Fatalf("lane %d: X25519(%x, %x) = %x, expected %x", index, lane.scalar, lane.point, lane.result, expected)
				}
			}
		}
	})
}

func TestRandomProductsEqualTheStandardLibrary(t *testing.T) {
	source, products := rand.NewChaCha8([32]byte{1}), make([]product, 1000)
	for index := range products {
		_, _ = source.Read(products[index].scalar[:])
		_, _ = source.Read(products[index].point[:])
	}
	checkProducts(t, products)
}

// The points include all of low order, and all non-canonical ones.
func TestEdgeCasesEqualTheStandardLibrary(t *testing.T) {
	ones := Key(bytes.Repeat([]byte{0xff}, len(Key{})))
	var points []Key
	for offset := range byte(24) {
		large := ones
		large[0] -= offset
		points = append(points, Key{offset}, large)
	}
	for _, order8 := range []string{
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
		"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	} {
		point, _ := hex.DecodeString(order8)
		if secret := computeExpected(t, ones, Key(point)); secret != (Key{}) {
			t.Fatalf("point %s gives the secret %x, expected zero", order8, secret)
		}
		points = append(points, Key(point))
	}
	var products []product
	for _, point := range points {
		products = append(products, product{point: point}, product{scalar: ones, point: point})
		point[len(point)-1] ^= 0x80
		products = append(products, product{scalar: point, point: point})
	}
	checkProducts(t, products)
}

func BenchmarkRespond(b *testing.B) {
	for _, count := range []int{1, 2, 4, MaxBatchSize} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			var responder Responder
			for exchanges := make([]Exchange, count); b.Loop(); {
				responder.Respond(exchanges)
			}
		})
	}
}

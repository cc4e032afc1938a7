//go:build !purego

package x25519batch

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

// verifiedAssemblyHash is the SHA-256 of the assembly that last passed this package's tests with AVX-512 IFMA.
const verifiedAssemblyHash = "5baca7b437aebeb0b149d851bf4f6eb12d38db2c678949111b1e420954077d97"

// Other processors skip the tests of the assembly, so they must not pass a changed file.
func TestAssemblyIsTheVerifiedVersion(t *testing.T) {
	var source []byte
	for _, name := range []string{"avx2_amd64.s", "ifma_amd64.s", "ladder_step.h"} {
		content, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		source = append(source, content...)
	}
	if hash := fmt.Sprintf("%x", sha256.Sum256(bytes.ReplaceAll(source, []byte("\r"), nil))); hash != verifiedAssemblyHash {
		t.Errorf("once no test is skipped and the others pass, set verifiedAssemblyHash to %s", hash)
	}
}

// Random keys almost never give the limbs at which a carry or a bound could be wrong.
func TestArithmeticAtTheBoundsOfTheLimbs(t *testing.T) {
	forEachLaneCount(t, 1, checkArithmeticAtTheBounds)
}

// describeLimb returns the position and size of the limb at offset in an element, and its largest value in a product
// and in a factor.
func describeLimb(offset int) (position, bitCount uint, maxProduct, maxFactor uint64) {
	index := uint(offset / laneCount)
	if laneCount == avx2LaneCount {
		bitCount = lowHalfBitCount - index%2
		return (index*limbBitCount + 1) / 2, bitCount, 1<<bitCount + 1<<17, 3<<bitCount + 1<<17
	}
	return index * limbBitCount, limbBitCount, 1<<limbBitCount + 1<<15, 1<<limbBitCount + 1<<15
}

func checkArithmeticAtTheBounds(t *testing.T) {
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	readLane := func(value *element, lane int) *big.Int {
		sum := new(big.Int)
		for offset := lane; offset < len(value); offset += laneCount {
			position, _, _, _ := describeLimb(offset)
			sum.Add(sum, new(big.Int).Lsh(new(big.Int).SetUint64(value[offset]), position))
		}
		return sum.Mod(sum, modulus)
	}
	random := rand.New(rand.NewPCG(1, 2))
	// The rounds draw from the first 1 to 7 choices in turn.
	drawElement := func(round int, isProduct bool) (value element) {
		for offset := range value {
			_, bitCount, maxProduct, maxLimb := describeLimb(offset)
			if isProduct {
				maxLimb = maxProduct
			}
			choices := []uint64{maxLimb, 1<<bitCount - 1, 1<<bitCount - 19, 0, 1, 1 << bitCount, 1<<bitCount - 20}
			value[offset] = choices[random.IntN(1+round%len(choices))]
		}
		return value
	}
	for round := range 2000 {
		var state ladderState
		var product, square element
		left, right, reduced := drawElement(round, false), drawElement(round, false), drawElement(round, true)
		state.multiplyElements(&product, &left, &right)
		state.squareElement(&square, &left, 1)
		for offset := range product {
			if _, _, limit, _ := describeLimb(offset); max(product[offset], square[offset]) >= limit {
				t.Fatalf("limbs at offset %d = %#x and %#x, expected less than %#x", offset, product[offset], square[offset], limit)
			}
		}
		for lane := range laneCount {
			value := readLane(&left, lane)
			var encoded Key
			reduced.encodeLane(lane, &encoded)
			slices.Reverse(encoded[:])
			for name, pair := range map[string][2]*big.Int{
				"product":  {readLane(&product, lane), new(big.Int).Mul(value, readLane(&right, lane))},
				"square":   {readLane(&square, lane), new(big.Int).Mul(value, value)},
				"encoding": {new(big.Int).SetBytes(encoded[:]), readLane(&reduced, lane)},
			} {
				if expected := new(big.Int).Mod(pair[1], modulus); pair[0].Cmp(expected) != 0 {
					t.Fatalf("round %d: %s in lane %d = %x, expected %x", round, name, lane, pair[0], expected)
				}
			}
		}
	}
}

func BenchmarkRespondWithAVX2(b *testing.B) {
	defer func(supportedCount int) { laneCount = supportedCount }(laneCount)
	laneCount = min(laneCount, avx2LaneCount)
	BenchmarkRespond(b)
}

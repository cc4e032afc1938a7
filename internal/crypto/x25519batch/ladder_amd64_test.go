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
const verifiedAssemblyHash = "2d0d4660a79c0371fb355aabccae84866c699c7ca71d9802a39adc5871298527"

// Other processors skip the tests of the assembly, so they must not pass a changed file.
func TestAssemblyIsTheVerifiedVersion(t *testing.T) {
	source, err := os.ReadFile("ladder_amd64.s")
	if hash := fmt.Sprintf("%x", sha256.Sum256(bytes.ReplaceAll(source, []byte("\r"), nil))); hash != verifiedAssemblyHash {
		t.Errorf("once no test is skipped and the others pass, set verifiedAssemblyHash to %s (read error: %v)", hash, err)
	}
}

// Random keys almost never give the limbs at which a carry or a bound could be wrong.
func TestArithmeticAtTheBoundsOfTheLimbs(t *testing.T) {
	if !hasLanes {
		t.Skip("the processor has no AVX-512 IFMA")
	}
	const maxLimb = 1<<limbBitCount + 1<<15 - 1
	limbs := []uint64{0, 1, limbMask - 19, limbMask - 18, limbMask, limbMask + 1, maxLimb}
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	readLane := func(value *element, lane int) *big.Int {
		sum := new(big.Int)
		for _, limb := range slices.Backward(value[:]) {
			if limb[lane] > maxLimb {
				t.Fatalf("limb = %#x, expected at most %#x", limb[lane], maxLimb)
			}
			sum.Add(sum.Lsh(sum, limbBitCount), new(big.Int).SetUint64(limb[lane]))
		}
		return sum.Mod(sum, modulus)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var left, right, product, square element
		for index := range left {
			for lane := range LaneCount {
				left[index][lane], right[index][lane] = limbs[random.IntN(len(limbs))], limbs[random.IntN(len(limbs))]
			}
		}
		multiplyElements(&product, &left, &right)
		squareElement(&square, &left, 1)
		for lane := range LaneCount {
			value := readLane(&left, lane)
			var encoded Key
			left.encodeLane(lane, &encoded)
			slices.Reverse(encoded[:])
			for name, pair := range map[string][2]*big.Int{
				"product":  {readLane(&product, lane), new(big.Int).Mul(value, readLane(&right, lane))},
				"square":   {readLane(&square, lane), new(big.Int).Mul(value, value)},
				"encoding": {new(big.Int).SetBytes(encoded[:]), value},
			} {
				if expected := new(big.Int).Mod(pair[1], modulus); pair[0].Cmp(expected) != 0 {
					t.Fatalf("%s in lane %d of %x and %x = %x, expected %x", name, lane, left, right, pair[0], expected)
				}
			}
		}
	}
}

//go:build !purego

package aesgcm

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"testing"
)

// verifiedAssemblyHash is the SHA-256 of the assembly that last passed this package's tests on a processor
// that executes it.
const verifiedAssemblyHash = "b44238a70cb44a11fc6fcc6fd38ed2ee5b2a80248cca5575536457457312eb6e"

// Other processors skip the comparison with the standard library, so they must not pass a changed assembly file.
func TestAssemblyIsTheVerifiedVersion(t *testing.T) {
	var source []byte
	for _, name := range []string{"aesgcm_amd64.s", "avx2_amd64.s"} {
		content, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		source = append(source, content...)
	}
	hash := fmt.Sprintf("%x", sha256.Sum256(bytes.ReplaceAll(source, []byte("\r"), nil)))
	if hash != verifiedAssemblyHash {
		t.Fatalf("the assembly has changed: once the other tests pass without a skip, "+
			"on a processor with AVX-512 and VAES, set verifiedAssemblyHash to %s", hash)
	}
}

// disableAVX512 selects the AVX2 code, which the other tests cover on a processor without AVX-512.
func disableAVX512(tb testing.TB) {
	hadAVX512 := hasAVX512
	hasAVX512 = false
	tb.Cleanup(func() { hasAVX512 = hadAVX512 })
}

func TestAVX2MatchesTheStandardLibrary(t *testing.T) {
	disableAVX512(t)
	TestEverySizeMatchesTheStandardLibrary(t)
}

func BenchmarkSealWithAVX2(b *testing.B) {
	disableAVX512(b)
	BenchmarkSeal(b)
}

func BenchmarkSealForManyViewersWithAVX2(b *testing.B) {
	disableAVX512(b)
	BenchmarkSealForManyViewers(b)
}

func BenchmarkSealOnceWithAVX2(b *testing.B) {
	disableAVX512(b)
	BenchmarkSealOnce(b)
}

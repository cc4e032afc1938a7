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
const verifiedAssemblyHash = "38114cdd0b142a8bc885994de9330daf7d1c51d74f045f956af082cd6be9e530"

// Other processors skip the comparison with the standard library, so they must not pass a changed assembly file.
func TestAssemblyIsTheVerifiedVersion(t *testing.T) {
	source, err := os.ReadFile("aesgcm_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	hash := fmt.Sprintf("%x", sha256.Sum256(bytes.ReplaceAll(source, []byte("\r"), nil)))
	if hash != verifiedAssemblyHash {
		t.Fatalf("the assembly has changed: once the other tests pass without a skip, "+
			"on a processor with AVX-512 and VAES, set verifiedAssemblyHash to %s", hash)
	}
}

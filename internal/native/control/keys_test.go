package control

import (
	"encoding/hex"
	"testing"
)

// The expected values are the formulas of docs/protocol.md, computed with Python's hmac module.
func TestDerivedKeysMatchFixedVectors(t *testing.T) {
	secret := Key{1}
	tokenHash := HashToken("token")
	stunKey, psk := DeriveResumeKeys(secret, tokenHash, 7, 9)
	for expected, actual := range map[string]Key{
		"f0463305cb875dc3553f61400be16c107f149f3bcd652880a9f3c06ec15968c6": stunKey,
		"481d8b5f5a42d6d52136cab2481fc13568490ee9e4d643448756c108d59fa56b": psk,
		"0016301a6006397ddc0f6143084ec25104c239e474fa5dde68b024ea21622300": DeriveConnectionKey(secret, tokenHash, 0),
		"8191293f2ee94c33c6811617832192da73f2e6c7a1e2c5249ac39471812954bb": DeriveConnectionKey(secret, tokenHash, 3),
	} {
		if hex.EncodeToString(actual[:]) != expected {
			t.Errorf("key = %x, expected %s", actual, expected)
		}
	}
}

package auth

import (
	"os"
	"reflect"
	"strings"
	"testing"
)

func TestTokenPublicKeyLoadsWithEachLineEnd(t *testing.T) {
	directory := KeyDirectory(t.TempDir())
	if _, err := directory.GenerateKeys(nil); err != nil {
		t.Fatal(err)
	}
	path := directory.GetTokenPublicKeyPath()
	expected, err := LoadTokenPublicKeys(path)
	if err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, lineEnd := range []string{"\r", "\r\n"} {
		if err := os.WriteFile(path, []byte(strings.ReplaceAll(string(text), "\n", lineEnd)), 0o600); err != nil {
			t.Fatal(err)
		}
		if keys, err := LoadTokenPublicKeys(path); err != nil || !reflect.DeepEqual(keys, expected) {
			t.Errorf("with the line end %q, keys = %v and err = %v, expected %v", lineEnd, keys, err, expected)
		}
	}
}

package webhook

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// The secret, message and signature are the test vector of the Standard Webhooks libraries.
func TestSecretFilesAndSignature(t *testing.T) {
	loadText := func(text string) (Secrets, error) {
		path := filepath.Join(t.TempDir(), "secret")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return LoadSecrets(path)
	}
	secrets, err := loadText("\ufeffwhsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\r\n\r\n")
	signature := secrets.signMessage("msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", []byte(`{"test": 2432232314}`))
	if expected := "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="; err != nil || signature != expected {
		t.Errorf("signature = %q, %v, expected %q", signature, err, expected)
	}
	for _, text := range []string{"\n", "whsec_c2hvcnQ=", "whsec_???"} {
		if _, err := loadText(text); err == nil {
			t.Errorf("LoadSecrets accepted %q", text)
		}
	}
}

func TestWrappedSecretIsOneSecret(t *testing.T) {
	encoded, path := base64.StdEncoding.EncodeToString(make([]byte, 64)), filepath.Join(t.TempDir(), "secret")
	for _, lineBreak := range []string{"\n", "\r\n", "\r", " \t\n", "\n  "} {
		lines := []string{encoded[:64], encoded[64:], "whsec_" + encoded[:64], "whsec_" + encoded[:76], encoded[76:], "whsec_" + encoded[:64], encoded[64:]}
		if err := os.WriteFile(path, []byte(strings.Join(lines, lineBreak)), 0o600); err != nil {
			t.Fatal(err)
		}
		expected := Secrets{make([]byte, 64), make([]byte, 48), make([]byte, 64), make([]byte, 64)}
		if secrets, err := LoadSecrets(path); err != nil || !reflect.DeepEqual(secrets, expected) {
			t.Errorf("line break %q: secrets = %x, %v, expected four of 64, 48, 64 and 64 bytes", lineBreak, secrets, err)
		}
	}
}

package webhook

import (
	"encoding/base64"
	"os"
	"path/filepath"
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
	text := "whsec_" + encoded[:64] + "\r\n" + encoded[64:] + "\r\nwhsec_" + encoded[:64] + "\nwhsec_" + encoded[:76] + "\n" + encoded[76:]
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	if secrets, err := LoadSecrets(path); err != nil || len(secrets) != 3 || len(secrets[0]) != 64 || len(secrets[1]) != 48 || len(secrets[2]) != 64 {
		t.Errorf("secrets = %x, %v, expected three of 64, 48 and 64 bytes", secrets, err)
	}
}

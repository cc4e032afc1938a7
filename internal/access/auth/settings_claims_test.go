package auth

import (
	"crypto"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/shows"
)

func TestSettingsClaims(t *testing.T) {
	signer, err := GenerateTokenSigner()
	if err != nil {
		t.Fatal(err)
	}
	verifier, err := NewTokenVerifier(VerifierOptions{PublicKeys: []crypto.PublicKey{signer.GetPublicKey()}})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		role                  Role
		claims, expectedError string
		expected              shows.Settings
	}{
		{RolePublisher, `{}`, "", shows.Settings{}},
		{RolePublisher, `{"presentation_delay_ms": 400, "record": true}`, "", shows.Settings{PresentationDelayMillis: 400, Record: true}},
		{RolePublisher, `{"presentation_delay_ms": null, "record": null}`, "", shows.Settings{}},
		{RolePublisher, `{"presentation_delay_ms": 299}`, "presentation_delay_ms is 299", shows.Settings{}},
		{RolePublisher, `{"presentation_delay_ms": "400"}`, "expected an integer", shows.Settings{}},
		{RolePublisher, `{"record": "yes"}`, "expected true or false", shows.Settings{}},
		{RoleViewer, `{"record": "yes", "presentation_delay_ms": 400}`, "", shows.Settings{}},
	} {
		claims := Claims{Show: "shoes", Role: test.role, Subject: "seller-1"}
		if err := json.Unmarshal([]byte(test.claims), &claims.Additional); err != nil {
			t.Fatal(err)
		}
		token, err := signer.SignToken(claims)
		if err != nil {
			t.Fatal(err)
		}
		verified, err := verifier.VerifyClaims(token, "shoes", test.role, time.Now())
		if test.expectedError != "" {
			if err == nil || !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("%s: error %v, expected %q", test.claims, err, test.expectedError)
			}
			continue
		}
		admitted, _ := ParseAdmittedToken(token, "shoes")
		if err != nil || verified.Settings != test.expected || admitted.Settings != test.expected || admitted.Subject != "seller-1" {
			t.Errorf("%s: verified %+v, admitted %+v, error %v, expected %+v", test.claims, verified, admitted, err, test.expected)
		}
	}
}

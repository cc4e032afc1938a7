package auth

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

// The token looks like one whose issuer has replaced the key under its kid, behind a cache.
func TestWrongSignatureIsRefusedAtOnceWithAJWKS(t *testing.T) {
	signer, forger := must(GenerateTokenSigner()), must(GenerateTokenSigner())
	forger.keyID = signer.keyID
	http.DefaultClient.Transport = &jwksIssuer{signers: []*TokenSigner{signer}, status: http.StatusOK}
	defer func() { http.DefaultClient.Transport = nil }()
	synctest.Test(t, func(t *testing.T) {
		verifier := must(NewTokenVerifier(VerifierOptions{JWKSURL: "http://localhost/jwks", Logger: slog.New(slog.DiscardHandler)}))
		go verifier.Run(t.Context())
		time.Sleep(time.Minute)
		var violation error
		switch _, err := verifier.VerifyToken(signViewerToken(forger), "demo", RoleViewer, testTime); {
		case err == nil:
			t.Fatal("the token is accepted")
		case !errors.Is(err, ErrTokenInvalid):
			violation = fmt.Errorf("the error is %w, expected ErrTokenInvalid", err)
		}
		testtool.ExpectFailure(t, "a wrong signature gets retry-afters before its refusal", violation)
	})
}

package auth

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestJWKSKeysMayShareAKeyID(t *testing.T) {
	first, second, forger := must(GenerateTokenSigner()), must(GenerateTokenSigner()), must(GenerateTokenSigner())
	second.keyID, forger.keyID = first.keyID, first.keyID
	issuer := &jwksIssuer{signers: []*TokenSigner{first}, status: http.StatusOK}
	http.DefaultClient.Transport = issuer
	defer func() { http.DefaultClient.Transport = nil }()
	synctest.Test(t, func(t *testing.T) {
		verifier := must(NewTokenVerifier(VerifierOptions{JWKSURL: "http://localhost/jwks", Logger: slog.New(slog.DiscardHandler)}))
		requireResult := func(token string, expected error) {
			t.Helper()
			if _, err := verifier.VerifyToken(token, "demo", RoleViewer, testTime); !errors.Is(err, expected) {
				t.Errorf("err = %v, expected %v", err, expected)
			}
			time.Sleep(missingKeyTimeout + time.Second)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go verifier.Run(ctx)
		synctest.Wait()
		forged := signViewerToken(forger)
		for _, expected := range []error{ErrKeyPending, ErrKeyPending, ErrTokenInvalid} {
			requireResult(forged, expected)
		}
		issuer.setResponse(http.StatusOK, second, first)
		requireResult(signViewerToken(second), ErrKeyPending)
		requireResult(signViewerToken(second), nil)
		requireResult(signViewerToken(first), nil)
	})
}

// A CDN serves the old set for 25 s, and sends no Cache-Control header.
func TestCachedJWKSRefusesNoTokenOfAReusedKeyID(t *testing.T) {
	first, second := must(GenerateTokenSigner()), must(GenerateTokenSigner())
	second.keyID = first.keyID
	issuer := &jwksIssuer{signers: []*TokenSigner{first}, status: http.StatusOK}
	http.DefaultClient.Transport = issuer
	defer func() { http.DefaultClient.Transport = nil }()
	synctest.Test(t, func(t *testing.T) {
		verifier := must(NewTokenVerifier(VerifierOptions{JWKSURL: "http://localhost/jwks", Logger: slog.New(slog.DiscardHandler)}))
		go verifier.Run(t.Context())
		time.Sleep(time.Minute)
		token, startTime := signViewerToken(second), time.Now()
		time.AfterFunc(25*time.Second, func() { issuer.setResponse(http.StatusOK, second) })
		for err := ErrKeyPending; err != nil; time.Sleep(time.Second) {
			_, err = verifier.VerifyToken(token, "demo", RoleViewer, testTime)
			if err != nil && (!errors.Is(err, ErrKeyPending) || time.Since(startTime) > time.Minute) {
				t.Fatalf("err = %v after %v, expected retries until the key arrives", err, time.Since(startTime))
			}
		}
	})
}

func TestFetchDuringAVerificationCausesARetry(t *testing.T) {
	http.DefaultClient.Transport = &jwksIssuer{signers: []*TokenSigner{must(GenerateTokenSigner())}, status: http.StatusOK}
	defer func() { http.DefaultClient.Transport = nil }()
	synctest.Test(t, func(t *testing.T) {
		verifier := must(NewTokenVerifier(VerifierOptions{JWKSURL: "http://localhost/jwks"}))
		go verifier.Run(t.Context())
		searchedKeys := verifier.jwks.getKeys()
		verifier.jwks.requestKey("token", searchedKeys)
		time.Sleep(jwksRefreshInterval + time.Minute)
		if !verifier.jwks.requestKey("token", searchedKeys) || verifier.jwks.requestKey("token", verifier.jwks.getKeys()) {
			t.Error("expected a retry only after a lookup in the earlier set")
		}
	})
}

func TestExpiredTokenDoesNotWaitForItsKey(t *testing.T) {
	verifier := must(NewTokenVerifier(VerifierOptions{JWKSURL: "http://localhost/jwks"})) // Without Run, it fetches nothing.
	token := signViewerToken(must(GenerateTokenSigner()))
	for now, expected := range map[time.Time]error{testTime: ErrKeyPending, testTime.AddDate(1, 0, 0): ErrTokenExpired} {
		if _, err := verifier.VerifyToken(token, "demo", RoleViewer, now); !errors.Is(err, expected) {
			t.Errorf("err = %v at %s, expected %v", err, now, expected)
		}
	}
}

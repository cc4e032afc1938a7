package auth

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/MicahParks/jwkset"
)

// jwksIssuer is an in-memory JWKS endpoint. Tests access it only after synctest.Wait.
type jwksIssuer struct {
	signers    []*TokenSigner
	status     int
	fetchCount atomic.Int64
}

func (i *jwksIssuer) RoundTrip(*http.Request) (*http.Response, error) {
	i.fetchCount.Add(1)
	set := jwkset.JWKSMarshal{Keys: []jwkset.JWKMarshal{{KTY: "unsupported"}}}
	for _, signer := range i.signers {
		options := jwkset.JWKOptions{Metadata: jwkset.JWKMetadataOptions{KID: signer.keyID}}
		set.Keys = append(set.Keys, must(jwkset.NewJWKFromKey(signer.GetPublicKey(), options)).Marshal())
	}
	return &http.Response{StatusCode: i.status, Body: io.NopCloser(bytes.NewReader(must(json.Marshal(set))))}, nil
}

func TestJWKSRotation(t *testing.T) {
	oldSigner, newSigner, unknownSigner := must(GenerateTokenSigner()), must(GenerateTokenSigner()), must(GenerateTokenSigner())
	issuer := &jwksIssuer{signers: []*TokenSigner{oldSigner}, status: http.StatusOK}
	http.DefaultClient.Transport = issuer
	defer func() { http.DefaultClient.Transport = nil }()
	synctest.Test(t, func(t *testing.T) {
		verifier := must(NewTokenVerifier(VerifierOptions{JWKSURL: "http://localhost/jwks", Logger: slog.New(slog.DiscardHandler)}))
		checkToken := func(signer *TokenSigner, expected error) {
			t.Helper()
			if _, err := verifier.VerifyToken(signViewerToken(signer), "demo", RoleViewer, testTime); !errors.Is(err, expected) {
				t.Fatalf("err = %v, expected %v", err, expected)
			}
			synctest.Wait()
		}
		advanceTime := func(duration time.Duration) {
			time.Sleep(duration)
			synctest.Wait()
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go verifier.Run(ctx)
		advanceTime(time.Minute)
		checkToken(oldSigner, nil)

		issuer.signers = append(issuer.signers, newSigner)
		checkToken(newSigner, ErrKeyPending)
		checkToken(newSigner, nil)

		fetchCount := issuer.fetchCount.Load()
		for index := range 1000 {
			unknownSigner.keyID = strconv.Itoa(index)
			checkToken(unknownSigner, ErrKeyPending)
		}
		if count := issuer.fetchCount.Load() - fetchCount; count != 1 {
			t.Fatalf("1,000 unknown key IDs caused %d fetches, expected 1", count)
		}
		advanceTime(time.Minute)
		issuer.status = http.StatusBadGateway
		checkToken(unknownSigner, ErrTokenInvalid)
		advanceTime(2 * jwksRefreshInterval)
		checkToken(oldSigner, nil)

		verifier.jwks.mutex.Lock() // Orders the write before the next timer-driven fetch.
		issuer.status, issuer.signers = http.StatusOK, []*TokenSigner{newSigner}
		verifier.jwks.mutex.Unlock()
		advanceTime(jwksMinInterval)
		checkToken(oldSigner, ErrKeyPending)
		advanceTime(jwksMinInterval)
		checkToken(oldSigner, ErrTokenInvalid)
	})
}

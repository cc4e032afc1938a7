package auth

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/MicahParks/jwkset"
)

// jwksIssuer is an in-memory JWKS endpoint.
type jwksIssuer struct {
	// mutex orders setResponse before a fetch that a timer starts.
	mutex         sync.Mutex
	signers       []*TokenSigner
	status        int
	header        http.Header
	requestHeader http.Header
	fetchCount    atomic.Int64
}

func (i *jwksIssuer) setResponse(status int, signers ...*TokenSigner) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.status = status
	i.signers = signers
}

func (i *jwksIssuer) RoundTrip(request *http.Request) (*http.Response, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.requestHeader = request.Header
	i.fetchCount.Add(1)
	set := jwkset.JWKSMarshal{Keys: []jwkset.JWKMarshal{{KTY: "unsupported"}}}
	for _, signer := range i.signers {
		options := jwkset.JWKOptions{Metadata: jwkset.JWKMetadataOptions{KID: signer.keyID}}
		set.Keys = append(set.Keys, must(jwkset.NewJWKFromKey(signer.GetPublicKey(), options)).Marshal())
	}
	return &http.Response{StatusCode: i.status, Header: i.header, Body: io.NopCloser(bytes.NewReader(must(json.Marshal(set))))}, nil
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

		issuer.setResponse(http.StatusOK, oldSigner, newSigner)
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
		checkToken(unknownSigner, ErrKeyPending) // Starts the first fetch after missingKeyTimeout.
		issuer.setResponse(http.StatusBadGateway, oldSigner, newSigner)
		checkToken(unknownSigner, ErrTokenInvalid)
		advanceTime(2 * jwksRefreshInterval)
		checkToken(oldSigner, nil)

		issuer.setResponse(http.StatusOK, newSigner)
		advanceTime(jwksMinInterval)
		checkToken(oldSigner, ErrKeyPending)
		advanceTime(missingKeyTimeout)
		checkToken(oldSigner, ErrKeyPending)
		checkToken(oldSigner, ErrTokenInvalid)
	})
}

func TestEmptyOrCachedJWKSRefusesNoValidToken(t *testing.T) {
	oldSigner, newSigner := must(GenerateTokenSigner()), must(GenerateTokenSigner())
	issuer := &jwksIssuer{status: http.StatusOK, header: http.Header{"Cache-Control": {"public, max-age=600"}}}
	http.DefaultClient.Transport = issuer
	defer func() { http.DefaultClient.Transport = nil }()
	synctest.Test(t, func(t *testing.T) {
		verifier := must(NewTokenVerifier(VerifierOptions{JWKSURL: "http://localhost/jwks", Logger: slog.New(slog.DiscardHandler)}))
		serveKeys := func(signers ...*TokenSigner) {
			issuer.signers = signers
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			verifier.Run(ctx)
		}
		checkToken := func(signer *TokenSigner, expected error) {
			t.Helper()
			if _, err := verifier.VerifyToken(signViewerToken(signer), "demo", RoleViewer, testTime); !errors.Is(err, expected) {
				t.Fatalf("err = %v, expected %v", err, expected)
			}
		}
		serveKeys()
		checkToken(oldSigner, ErrKeyPending)
		if verifier.HasKeys() || issuer.requestHeader.Get("Cache-Control") != "no-cache" {
			t.Fatalf("HasKeys = %t and header = %v, expected false and no-cache", verifier.HasKeys(), issuer.requestHeader)
		}
		for range 9 {
			serveKeys(oldSigner)
			checkToken(newSigner, ErrKeyPending)
		}
		serveKeys()
		checkToken(oldSigner, nil)
		serveKeys(oldSigner, newSigner)
		checkToken(newSigner, nil)
	})
}

func TestJWKSRedirectMustStayOnHTTPS(t *testing.T) {
	plain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("fetched over HTTP") }))
	defer plain.Close()
	issuer := httptest.NewTLSServer(http.RedirectHandler(plain.URL, http.StatusFound))
	defer issuer.Close()
	http.DefaultClient.Transport = issuer.Client().Transport
	defer func() { http.DefaultClient.Transport = nil }()
	if _, _, err := FetchJWKS(t.Context(), issuer.URL); err == nil || !strings.Contains(err.Error(), "expected https") {
		t.Errorf("err = %v, expected a refused redirect", err)
	}
}

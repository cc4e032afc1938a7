package auth

import (
	"crypto"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func makeSessionIdentity(signer *TokenSigner, lifetime time.Duration) Identity {
	token := VerifiedToken{Expiry: time.Now().Add(lifetime), SigningKey: computeFingerprint(signer.GetPublicKey())}
	return token.MakeSessionIdentity()
}

// measureSessionDuration checks identity every second, after calling reload, and returns when it is refused, or limit.
func measureSessionDuration(verifier *TokenVerifier, identity Identity, limit time.Duration, reload func()) time.Duration {
	startTime := time.Now()
	for reload(); time.Since(startTime) < limit && !verifier.HasRemovedKey(identity); reload() {
		time.Sleep(time.Second)
	}
	return time.Since(startTime)
}

func TestOnlyALastingRemovalFromTheKeyFileEndsASession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer, otherKey := must(GenerateTokenSigner()), must(GenerateTokenSigner()).GetPublicKey()
		verifier := must(NewTokenVerifier(VerifierOptions{PublicKeys: []crypto.PublicKey{otherKey}}))
		identity := makeSessionIdentity(signer, time.Hour)
		requireDuration := func(expected, limit time.Duration, keys ...crypto.PublicKey) {
			t.Helper()
			duration := measureSessionDuration(verifier, identity, limit, func() {
				if len(keys) > 0 { // Otherwise the load fails.
					must(0, verifier.SetPublicKeys(keys))
				}
			})
			if duration != expected {
				t.Errorf("the session lasted %v, expected %v", duration, expected)
			}
		}
		requireDuration(time.Minute, time.Minute, otherKey) // Only a gateway has the key.
		verifier.TrackSigningKey(identity.SigningKey)
		requireDuration(staticKeyRemovalDelay, time.Minute, otherKey)
		for range 3 {
			requireDuration(time.Second, time.Second, otherKey, signer.GetPublicKey())
			requireDuration(2*time.Second, 2*time.Second, otherKey)
			requireDuration(time.Minute, time.Minute)
		}
		requireDuration(time.Second, time.Second, signer.GetPublicKey())
		requireDuration(staticKeyRemovalDelay, time.Minute, otherKey)
		identity = makeSessionIdentity(signer, 0) // A forger can sign a token that expires at once.
		requireDuration(0, time.Minute, otherKey)
	})
}

func TestSessionOfAnUnknownKeyLastsWhileAGatewayMayAcceptIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relayKeys := []crypto.PublicKey{must(GenerateTokenSigner()).GetPublicKey()}
		verifier := must(NewTokenVerifier(VerifierOptions{PublicKeys: relayKeys}))
		identity := makeSessionIdentity(must(GenerateTokenSigner()), time.Hour)
		verifier.HasRemovedKey(identity)
		requireDuration := func(expected, limit time.Duration, fetchErr error, gatewayKeys ...KeyFingerprint) {
			t.Helper()
			duration := measureSessionDuration(verifier, identity, limit, func() {
				must(0, verifier.SetPublicKeys(relayKeys))
				verifier.CheckUnknownKeys(func() ([]KeyFingerprint, error) { return gatewayKeys, fetchErr })
			})
			if duration != expected {
				t.Errorf("the session lasted %v, expected %v", duration, expected)
			}
		}
		for range 3 {
			requireDuration(time.Hour, time.Hour, nil, identity.SigningKey)
			requireDuration(time.Hour, time.Hour, http.ErrHandlerTimeout)
			requireDuration(2*time.Second, 2*time.Second, nil)
		}
		requireDuration(time.Second, time.Second, nil, identity.SigningKey)
		requireDuration(staticKeyRemovalDelay, time.Hour, nil)
		time.Sleep(keyUseTimeout)
		verifier.CheckUnknownKeys(func() ([]KeyFingerprint, error) {
			t.Error("the gateways were asked although no session has an unknown key")
			return nil, nil
		})
	})
}

func TestOnlyALastingRemovalFromTheJWKSEndsASession(t *testing.T) {
	signer, otherSigner := must(GenerateTokenSigner()), must(GenerateTokenSigner())
	issuer := &jwksIssuer{signers: []*TokenSigner{signer}, status: http.StatusOK}
	http.DefaultClient.Transport = issuer
	defer func() { http.DefaultClient.Transport = nil }()
	synctest.Test(t, func(t *testing.T) {
		verifier := must(NewTokenVerifier(VerifierOptions{JWKSURL: "http://localhost/jwks", Logger: slog.New(slog.DiscardHandler)}))
		go verifier.Run(t.Context())
		synctest.Wait()
		identity := makeSessionIdentity(signer, 24*time.Hour)
		requireDuration := func(isEnded bool, limit time.Duration, status int, signers ...*TokenSigner) {
			t.Helper()
			issuer.setResponse(status, signers...)
			verifier.RequestKeyRefresh()
			if duration := measureSessionDuration(verifier, identity, limit, synctest.Wait); duration < limit != isEnded {
				t.Errorf("the session lasted %v of %v, expected isEnded = %t", duration, limit, isEnded)
			}
		}
		for range 3 {
			requireDuration(false, missingKeyTimeout-time.Second, http.StatusOK, otherSigner)
			requireDuration(false, time.Hour, http.StatusBadGateway)
			requireDuration(false, time.Minute, http.StatusOK)
			requireDuration(false, 2*jwksMinInterval, http.StatusOK, signer, otherSigner)
		}
		requireDuration(true, missingKeyTimeout+3*jwksMinInterval, http.StatusOK, otherSigner)
	})
}

func TestTicketCarriesItsTokensKeyAndExpiry(t *testing.T) {
	keyring, expected := loadRegion(generateKeyDirectory(t), "eu"), testWindow
	expected.Identity.SigningKey, expected.Identity.ExpiresAt = KeyFingerprint{1, 7: 2}, testTime.Unix()
	sealed, _ := keyring.SealTickets(expected)
	if window, _, err := keyring.OpenTickets(sealed); err != nil || window != expected {
		t.Errorf("window = %+v, err = %v, expected %+v", window, err, expected)
	}
	// An older release has a random nonce.
	aead, nonce := keyring.snapshot.Load().ticketKeys[0].aead, sealed[1:ticketHeaderSize]
	plaintext := must(aead.Open(nil, nonce, sealed[ticketHeaderSize:], nil))
	clear(nonce)
	if window, _, err := keyring.OpenTickets(aead.Seal(sealed[:ticketHeaderSize], nonce, plaintext, nil)); err != nil || window != testWindow {
		t.Errorf("window = %+v, err = %v, expected %+v", window, err, testWindow)
	}
}

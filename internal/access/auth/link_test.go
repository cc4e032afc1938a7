package auth

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"
)

func signLinkTestToken(signer *TokenSigner, show string, role Role, parentJSON string) string {
	claims := Claims{Show: show, Role: role, Subject: strings.Repeat("u", 135), IssuedAt: testTime}
	if parentJSON != "" {
		claims.Additional = map[string]json.RawMessage{"parent": []byte(parentJSON)}
	}
	return must(signer.SignToken(claims))
}

func TestPlaybackScopes(t *testing.T) {
	signer := must(GenerateTokenSigner())
	verifier, parents := newVerifierFor(signer), map[string]string{"ann": "shop", "bob": "shop"}
	shop, ann := HashClaim("shop"), HashClaim("ann")
	for _, test := range []struct {
		tokenShow  string
		role       Role
		parentJSON string
		// links has each show that the token plays.
		links map[string]Link
	}{
		{"shop", RoleViewer, "", map[string]Link{"shop": {}, "ann": {Parent: shop}, "bob": {Parent: shop}}},
		{"ann", RoleViewer, `"shop"`, map[string]Link{"ann": {}}},
		{"", RoleViewer, "", nil},
		{"shop", "moderator", "", nil},
		{"shop", RolePublisher, "", map[string]Link{"ann": {shop, shop}, "bob": {shop, shop}}},
		{"ann", RolePublisher, `"shop"`, map[string]Link{"shop": {shop, ann}, "bob": {shop, ann}}},
		{"ann", RolePublisher, "", nil},
		{"ann", RolePublisher, `"third"`, nil},
	} {
		token := signLinkTestToken(signer, test.tokenShow, test.role, test.parentJSON)
		for _, show := range []string{"shop", "ann", "bob", "other"} {
			verified, err := verifier.VerifyPlayback(token, show, testTime, func(parent string) bool { return parent == parents[show] })
			link, isAllowed := test.links[show]
			if isAllowed != (err == nil) || !isAllowed && !errors.Is(err, ErrTokenScope) ||
				verified.Identity.Link != link || verified.Identity.IsHidden != link.IsSet() {
				t.Errorf("%s of %q with parent %s plays %s: identity = %+v, err = %v", test.role, test.tokenShow, test.parentJSON, show, verified.Identity, err)
			}
		}
	}
}

func TestInvalidParentClaimIsRefused(t *testing.T) {
	signer := must(GenerateTokenSigner())
	for _, parentJSON := range []string{`"ann"`, `""`, `"a/b"`, `7`, `["shop"]`} {
		token := signLinkTestToken(signer, "ann", RolePublisher, parentJSON)
		if _, err := newVerifierFor(signer).VerifyClaims(token, "ann", RolePublisher, testTime); !errors.Is(err, ErrTokenInvalid) {
			t.Errorf("parent %s: err = %v, expected %v", parentJSON, err, ErrTokenInvalid)
		}
	}
}

func TestStreamKeyAndTicketKeepTheLink(t *testing.T) {
	signer, keyring := must(GenerateTokenSigner()), loadRegion(generateKeyDirectory(t), "eu")
	show, parent := strings.Repeat("g", 64), strings.Repeat("p", 64)
	token := must(newVerifierFor(signer).VerifyClaims(signLinkTestToken(signer, show, RolePublisher, `"`+parent+`"`), show, RolePublisher, testTime))
	key := keyring.SignCompactToken(token, show)
	verified, err := keyring.VerifyCompactToken(key, show, testTime)
	admitted, _ := ParseAdmittedToken(key, show)
	for _, actual := range []VerifiedToken{verified, admitted} {
		if err != nil || actual.Parent != parent || actual.Subject != token.Subject || actual.Identity.Link != token.Identity.Link || len(show+"?token="+key) > 512 {
			t.Errorf("stream key of %d bytes = %+v, err = %v, expected the claims of %+v", len(key), actual, err, token)
		}
	}
	sealed, _ := keyring.SealTickets(TicketWindow{Show: show, Identity: token.Identity, Expiry: time.Unix(1, 0), SessionExpiry: time.Unix(1, 0)})
	if window, _, err := keyring.OpenTickets(sealed); err != nil || window.Show != show || window.Identity.Link != token.Identity.Link || len(sealed) > 255 {
		t.Errorf("ticket of %d bytes = %+v, err = %v, expected the link in at most 255 bytes", len(sealed), window, err)
	}
}

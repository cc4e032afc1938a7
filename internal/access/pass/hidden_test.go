package pass

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
)

func TestPassesAndTicketsKeepTheHiddenClaim(t *testing.T) {
	keyring, now := authtest.New(t).Keyring, time.Now()
	for _, issuedAt := range []int64{0, -1, now.Unix(), now.UnixNano()} {
		for _, isHidden := range []bool{false, true} {
			identity := auth.Identity{IssuedAt: issuedAt, IsHidden: isHidden}
			sealed, _ := (&Pass{Show: "show", Identity: identity, IssueTime: now, Expiry: now.Add(time.Minute)}).Seal(keyring)
			if opened, _, err := Open(keyring, sealed, "show", now); err != nil || opened.Identity != identity {
				t.Errorf("the pass has %+v, expected %+v: %v", opened.Identity, identity, err)
			}
			sealed, _ = keyring.SealTickets(auth.TicketWindow{Show: "show", Identity: identity})
			if opened, _, err := keyring.OpenTickets(sealed); err != nil || opened.Identity != identity {
				t.Errorf("the tickets have %+v, expected %+v: %v", opened.Identity, identity, err)
			}
		}
	}
}

// MatchToken checks no signature, so a viewer could otherwise add the claim.
func TestPassMatchesNoTokenWithAnotherHiddenClaim(t *testing.T) {
	signer, expiry := authtest.New(t).Signer, time.Now().Add(time.Hour)
	for value, expected := range map[string]bool{"true": false, "false": true, `{"true": 1}`: true} {
		token, err := signer.SignToken(auth.Claims{
			Show: "show", Role: auth.RoleViewer, TokenID: "id", Additional: map[string]json.RawMessage{"hidden": json.RawMessage(value)},
		})
		if err != nil {
			t.Fatal(err)
		}
		identity, _ := auth.ParseIdentity(token)
		content := Pass{Identity: auth.Identity{TokenIDHash: auth.HashClaim("id"), IssuedAt: identity.IssuedAt}, Expiry: expiry}
		if _, isMatch := content.MatchToken(token, time.Now()); isMatch != expected {
			t.Errorf("hidden = %s: isMatch = %t, expected %t", value, isMatch, expected)
		}
	}
}

package pass

import (
	"crypto/sha256"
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

// MatchToken checks no signature, so it must take no claim from the token.
func TestPassMatchesOnlyItsOwnToken(t *testing.T) {
	keyring, content := authtest.New(t).Keyring, newPass("192.0.2.7")
	const token = "header.payload.signature"
	content.Identity.TokenHash = sha256.Sum256([]byte(token))
	sealed, _ := content.Seal(keyring)
	opened, _, err := Open(keyring, sealed, content.Show, issueTime)
	if identity, isMatch := opened.MatchToken(token, issueTime); err != nil || !isMatch || identity != content.Identity {
		t.Errorf("MatchToken = %+v, %t (error %v), expected %+v", identity, isMatch, err, content.Identity)
	}
	if _, isMatch := opened.MatchToken("header.hiddenpayload.signature", issueTime); isMatch {
		t.Error("the pass matches another token")
	}
	if _, isMatch := opened.MatchToken(token, content.Expiry); isMatch {
		t.Error("the pass matches at its expiry")
	}
}

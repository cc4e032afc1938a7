package revocation

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
)

func TestEntryLastsUntilARefusedTokenExpires(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Now()
	earlier, later := now.Add(-time.Hour).Unix(), now.Add(20*day).Unix()
	for name, test := range map[string]struct {
		kind       Kind
		lifetime   time.Duration
		issuedAt   int64
		isExtended bool
	}{
		"token ID":                {KindToken, DefaultLifetime, earlier, true},
		"token ID without iat":    {KindToken, DefaultLifetime, 0, true},
		"subject":                 {KindSubject, DefaultLifetime, earlier, true},
		"show":                    {KindShow, DefaultLifetime, earlier, true},
		"short lifetime":          {KindSubject, day, earlier, false},
		"subject without iat":     {KindSubject, DefaultLifetime, 0, false},
		"later token with its ID": {KindToken, DefaultLifetime, later, false},
	} {
		t.Run(name, func(t *testing.T) {
			list := openList(t, replicated.Options{})
			list.retentionLimit = 0 // An extension must also hold in a list without room for expired entries.
			requireNoError(t, list.AddEntries([]Entry{NewEntry(test.kind, nameHash, now, test.lifetime)}))
			token := auth.Identity{
				SubjectHash: nameHash, TokenIDHash: nameHash, IssuedAt: test.issuedAt, ExpiresAt: now.Add(60 * day).Unix(),
			}
			for index, expected := range []bool{true, test.isExtended, false} {
				requireNoError(t, list.RemoveExpired(now.Add([]time.Duration{0, 60 * day, 62 * day}[index])))
				if isCovered := list.IsRevoked(token) || list.IsShowEnded("name", token); isCovered != expected {
					t.Fatalf("check %d: covered = %t, expected %t", index, isCovered, expected)
				}
			}
		})
	}
}

func TestLongLivedTokensOfAnAudienceCauseFewVersions(t *testing.T) {
	list, token := openList(t, replicated.Options{}), issueToken(0)
	requireNoError(t, list.AddEntries([]Entry{NewEntry(KindShow, nameHash, time.Now(), DefaultLifetime)}))
	for index := range int64(10_000) {
		token.ExpiresAt = token.IssuedAt + 60*24*3600 + index
		list.IsShowEnded("name", token)
	}
	if count := list.GetEntryCount(); count < 2 || count > 3 {
		t.Errorf("the list has %d versions, expected 2 or 3", count)
	}
}

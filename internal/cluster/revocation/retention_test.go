package revocation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestExpiredEntryCoversOnlyEarlierTokensAfterARestart(t *testing.T) {
	options, revocationTime := replicated.Options{IsStore: true, Directory: t.TempDir()}, time.Now().Add(-10*DefaultLifetime)
	list, temporaryHash := openList(t, options), auth.HashClaim("temporary")
	for _, kind := range []Kind{KindToken, KindSubject, KindShow} {
		requireNoError(t, list.AddEntries([]Entry{
			NewEntry(kind, nameHash, revocationTime, DefaultLifetime), NewEntry(kind, temporaryHash, revocationTime, time.Hour),
		}))
	}
	for range 2 {
		requireNoError(t, list.RemoveExpired(time.Now()))
		list = openList(t, options)
	}
	earlier := revocationTime.Unix()
	for issuedAt, expected := range map[int64]bool{earlier: true, earlier + 1: false, 0: false} {
		requireCovered(t, list, auth.Identity{SubjectHash: nameHash, IssuedAt: issuedAt}, expected)
	}
	for identity, expected := range map[auth.Identity]bool{
		{TokenIDHash: nameHash}:                                                     true,
		{TokenIDHash: nameHash, IssuedAt: earlier}:                                  true,
		{TokenIDHash: nameHash, IssuedAt: time.Now().Unix()}:                        false,
		{TokenIDHash: temporaryHash, SubjectHash: temporaryHash, IssuedAt: earlier}: false,
	} {
		if list.IsRevoked(identity) != expected {
			t.Errorf("%+v: expected revoked = %t", identity, expected)
		}
	}
	if end, found := list.FindShowEnd("name"); list.GetEntryCount() != 3 || found {
		t.Errorf("the list has %d entries and the end %v, expected 3 and none", list.GetEntryCount(), end)
	}
}

func TestFullListKeepsTheOldestRevocation(t *testing.T) {
	list := openList(t, replicated.Options{})
	list.retentionLimit = 3
	var tokens []auth.Identity
	for index := range 5 { // Only the first has not expired.
		revocationTime, hash := time.Now().Add(-2*time.Duration(index)*DefaultLifetime), auth.HashClaim(fmt.Sprint(index))
		tokens = append(tokens, auth.Identity{SubjectHash: hash, IssuedAt: revocationTime.Unix()})
		requireNoError(t, list.AddEntries([]Entry{NewEntry(KindSubject, hash, revocationTime, DefaultLifetime)}))
	}
	for _, expectedCount := range []int{3, 2, 1, 1} {
		requireNoError(t, list.RemoveExpired(time.Now()))
		for index, token := range tokens[:4] {
			if list.IsRevoked(token) != (index < expectedCount) {
				t.Errorf("limit %d: token %d has the wrong status, expected %d revoked tokens", list.retentionLimit, index, expectedCount)
			}
		}
		list.retentionLimit--
	}
	var violation error
	if !list.IsRevoked(tokens[4]) {
		violation = errors.New("the token of the oldest revocation is accepted")
	}
	testtool.ExpectFailure(t, "a token outlasts its expired revocation in a full list", violation)
}

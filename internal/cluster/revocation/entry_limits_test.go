package revocation

import (
	"errors"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// Such an entry has lost the time of its revocation, and a merge never lowers RevokedAt.
func TestEntryThatAnOlderReleaseHasRaisedToMilliseconds(t *testing.T) {
	list, entry := openList(t, replicated.Options{}), NewEntry(KindSubject, nameHash, time.Now().Add(-time.Hour), DefaultLifetime)
	entry.RevokedAt *= 1000
	requireNoError(t, list.AddEntries([]Entry{entry}))
	var violation error
	if list.IsRevoked(issueToken(0)) {
		violation = errors.New("a token from an hour after the revocation is refused")
	}
	testtool.ExpectFailure(t, "an entry that an older release has raised blocks later tokens", violation)
}

// No node sees this token while the entry exists, so none learns its expiry.
func TestRevocationLastsAsLongAsATokenOf60Days(t *testing.T) {
	list, token := openList(t, replicated.Options{}), issueToken(-DefaultLifetime*3/2)
	entry := NewEntry(KindSubject, nameHash, time.Unix(token.IssuedAt, 0), DefaultLifetime)
	requireNoError(t, list.AddEntries([]Entry{entry}))
	requireNoError(t, list.RemoveExpired(time.Now()))
	var violation error
	if !list.IsRevoked(token) {
		violation = errors.New("the token is accepted 45 days after its revocation")
	}
	testtool.ExpectFailure(t, "a token outlasts a revocation that does not name its text", violation)
}

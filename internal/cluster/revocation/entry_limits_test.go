package revocation

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/replicated/replicatedtest"
	"github.com/liverelay/liverelay/internal/store/storetest"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// raiseToMilliseconds adds the entries of an hour ago that release 0.3.0 has raised to the token that it returns.
func raiseToMilliseconds(t *testing.T, list *List, subjectLifetime time.Duration) (misdated auth.Identity) {
	misdated = issueToken(-2 * time.Hour)
	misdated.IssuedAt *= 1000
	for kind, lifetime := range map[Kind]time.Duration{KindSubject: subjectLifetime, KindShow: DefaultLifetime} {
		expiry := time.Now().Add(lifetime - time.Hour).Unix()
		requireNoError(t, list.AddEntries([]Entry{{Kind: kind, Hash: nameHash[:], RevokedAt: misdated.IssuedAt, Expiry: expiry}}))
	}
	return misdated
}

func TestEntryThatAnOlderReleaseHasRaisedToMilliseconds(t *testing.T) {
	for _, subjectLifetime := range []time.Duration{2 * time.Hour, DefaultLifetime, 10 * DefaultLifetime} {
		list := startRegion(t)[0]
		// The clock may pass a second at any point, so the covered token precedes the entries.
		earlier := issueToken(-time.Hour)
		misdated := raiseToMilliseconds(t, list, subjectLifetime)
		requireCovered(t, list, misdated, true)
		requireCovered(t, list, earlier, true)
		if list.IsShowEnded("name", issueToken(-time.Hour+time.Second)) {
			t.Error("a token from a second after the end is refused")
		}
		requireCovered(t, list, issueToken(time.Second), false)
	}
}

func TestRevocationAfterARaiseToMillisecondsCoversTheTokensSince(t *testing.T) {
	for _, isOlderRelease := range []bool{false, true} {
		list := startRegion(t)[0]
		earlier := issueToken(-time.Hour)
		raiseToMilliseconds(t, list, 10*DefaultLifetime)
		requireCovered(t, list, earlier, true)
		time.Sleep(time.Second)
		unused := issueToken(0)
		var entries []Entry
		requireNoError(t, json.Unmarshal(encodeRevocations(t, isOlderRelease), &entries))
		requireNoError(t, list.AddEntries(entries))
		requireCovered(t, list, unused, true)
		requireCovered(t, list, issueToken(2*time.Second), false)
	}
}

// No node sees this token while the entry exists, so none learns its expiry.
func TestRevocationLastsAsLongAsATokenOf60Days(t *testing.T) {
	list, token := openList(t, replicated.Options{}), issueToken(-DefaultLifetime*3/2)
	entry := NewEntry(KindSubject, nameHash, time.Unix(token.IssuedAt, 0), DefaultLifetime)
	requireNoError(t, list.AddEntries([]Entry{entry}))
	requireNoError(t, list.RemoveExpired(time.Now()))
	if !list.IsRevoked(token) {
		t.Error("the token is accepted 45 days after its revocation")
	}
}

func TestFirstLoginWorksAfterARevocationOfAnEntryInMilliseconds(t *testing.T) {
	list := startRegion(t)[0]
	raiseToMilliseconds(t, list, DefaultLifetime)
	requireNoError(t, list.Revoke(t.Context(), NewEntry(KindSubject, nameHash, time.Now(), DefaultLifetime)))
	time.Sleep(time.Second)
	requireCovered(t, list, issueToken(0), false)
}

func TestFirstLoginWorksAfterTheUpgradeOfAnEntryInMilliseconds(t *testing.T) {
	list := startRegion(t)[0]
	raiseToMilliseconds(t, list, DefaultLifetime)
	var violation error
	if list.IsRevoked(issueToken(0)) {
		violation = errors.New("a token from an hour after the revocation is refused")
	}
	testtool.ExpectFailure(t, "a subject's entry that an older release has raised blocks one more login", violation)
}

func TestStartDatesAnEntryInMilliseconds(t *testing.T) {
	var list *List
	for _, node := range replicatedtest.NewNodes(t, authtest.New(t).Keyring, 4) {
		if list = openList(t, node.Options); !node.Options.IsStore {
			raiseToMilliseconds(t, list, DefaultLifetime)
		}
		node.Start(t, list)
	}
	storetest.WaitUntil(t, "the entry of the first check", func() bool { return list.GetKeyCount() == 3 })
	time.Sleep(time.Second)
	requireCovered(t, list, issueToken(0), false)
	requireCovered(t, list, issueToken(-time.Hour-time.Minute), true)
}

package revocation

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/store/storetest"
)

var nameHash = auth.HashClaim("name")

func issueToken(issuerOffset time.Duration) auth.Identity {
	return auth.Identity{SubjectHash: nameHash, IssuedAt: time.Now().Add(issuerOffset).Unix()}
}

// revokeName revokes the subject and ends the show, and returns a function that delivers both to a list.
func revokeName(t *testing.T) (deliver func(*List)) {
	var entries []Entry
	for _, kind := range []Kind{KindSubject, KindShow} {
		entry := NewEntry(kind, nameHash, time.Now(), DefaultLifetime)
		entry.createTime = time.Now()
		entries = append(entries, entry)
	}
	return func(list *List) {
		encoded, err := json.Marshal(entries)
		requireNoError(t, err)
		var decoded []Entry
		requireNoError(t, json.Unmarshal(encoded, &decoded))
		requireNoError(t, list.AddEntries(decoded))
	}
}

func requireCovered(t *testing.T, list *List, identity auth.Identity, expected bool) {
	t.Helper()
	isRevoked, isEnded := list.IsRevoked(identity), list.IsShowEnded("name", identity)
	if isRevoked != expected || isEnded != expected {
		t.Fatalf("revoked = %t and ended = %t, expected %t", isRevoked, isEnded, expected)
	}
}

func TestRevocationSeparatesEarlierFromLaterTokensAtAnyIssuerOffset(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Second, 5 * time.Second, 10 * time.Minute, 1000 * time.Hour} {
		for _, deliveryDelay := range []time.Duration{0, 10 * time.Minute} {
			t.Run(offset.String()+" delivered after "+deliveryDelay.String(), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					list := openList(t, replicated.Options{})
					playing := issueToken(offset)
					requireCovered(t, list, playing, false)
					time.Sleep(3 * time.Second)
					unused := issueToken(offset)
					deliver := revokeName(t)
					time.Sleep(time.Second)
					later := issueToken(offset)
					for range deliveryDelay / time.Second {
						requireCovered(t, list, playing, false)
						requireCovered(t, list, later, false)
						time.Sleep(time.Second)
					}
					deliver(list)
					for _, pause := range []time.Duration{0, time.Hour} {
						time.Sleep(pause)
						requireCovered(t, list, later, false)
						requireCovered(t, list, playing, true)
						requireCovered(t, list, unused, true)
					}
				})
			})
		}
	}
}

func TestPostdatedTokenOfAnUnknownSubjectStaysOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offset = 5 * time.Second
		list, postdated := openList(t, replicated.Options{}), issueToken(offset)
		revokeName(t)(list)
		requireCovered(t, list, postdated, true)
		time.Sleep(postdatingWindow + time.Second)
		requireCovered(t, list, postdated, true)
		requireCovered(t, list, issueToken(offset), false)
	})
}

func TestPostdatedTokenDoesNotAdmitTheNextOne(t *testing.T) {
	for _, pause := range []time.Duration{0, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			list, older := openList(t, replicated.Options{}), issueToken(5*time.Minute)
			time.Sleep(3 * time.Second)
			newer, deliver := issueToken(5*time.Minute), revokeName(t)
			deliver(list)
			time.Sleep(time.Second)
			requireCovered(t, list, older, true)
			deliver(list)
			time.Sleep(pause)
			requireCovered(t, list, newer, true)
		})
	}
}

// The entry of the older release has no RequestTime, and must not be dated by that of the earlier revocation.
func TestOlderReleasesSecondRevocationBlocksNoLaterToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list := openList(t, replicated.Options{})
		revokeName(t)(list)
		time.Sleep(time.Hour)
		var entries []Entry
		requireNoError(t, json.Unmarshal(encodeRevocations(t, true), &entries))
		requireNoError(t, list.AddEntries(entries))
		time.Sleep(time.Second)
		requireCovered(t, list, issueToken(0), false)
		requireCovered(t, list, issueToken(time.Minute), true)
	})
}

func TestCorrectionReachesARelayThatNeverSawTheToken(t *testing.T) {
	relays := startRegion(t)
	identity := issueToken(time.Hour)
	if relays[0].IsRevoked(identity) {
		t.Fatal("the token is revoked before the revocation")
	}
	entry := NewEntry(KindSubject, nameHash, time.Now(), time.Hour)
	requireNoError(t, relays[1].Revoke(t.Context(), entry))
	storetest.WaitUntil(t, "the corrected entry", func() bool {
		known, _ := relays[1].FindEntry(entry.Key())
		return known.RevokedAt >= identity.IssuedAt
	})
}

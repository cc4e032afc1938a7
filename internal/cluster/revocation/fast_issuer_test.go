package revocation

import (
	"encoding/json"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// revokeDuringPlayback revokes a subject that plays with one token, and returns its earlier, unused token.
func revokeDuringPlayback(t *testing.T, list *List, issuerOffset time.Duration) (unused auth.Identity) {
	unused = issueToken(issuerOffset)
	time.Sleep(2 * time.Second)
	requireCovered(t, list, issueToken(issuerOffset), false)
	time.Sleep(2 * time.Second)
	revokeName(t)(list)
	return unused
}

func TestUnusedTokenOfAFastIssuerStaysRevokedAfterItsDate(t *testing.T) {
	for _, offset := range []time.Duration{45 * time.Second, time.Hour, 14 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			list := openList(t, replicated.Options{})
			unused := revokeDuringPlayback(t, list, offset)
			time.Sleep(offset)
			requireCovered(t, list, unused, true)
			requireCovered(t, list, issueToken(offset), false)
		})
	}
}

func TestMillisecondTokenBlocksNoLaterTokenOfAFastIssuer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offset = 45 * time.Second
		list, misdated := openList(t, replicated.Options{}), issueToken(offset)
		misdated.IssuedAt *= 1000
		requireCovered(t, list, misdated, false)
		unused := revokeDuringPlayback(t, list, offset)
		time.Sleep(time.Minute)
		requireCovered(t, list, issueToken(offset), false)
		requireCovered(t, list, unused, true)
		requireCovered(t, list, misdated, true)
		entryCount := list.GetEntryCount()
		misdated.IssuedAt--
		requireCovered(t, list, misdated, true)
		if list.GetEntryCount() != entryCount {
			t.Errorf("the list has %d entries after a refusal, expected %d", list.GetEntryCount(), entryCount)
		}
	})
}

// The later token has the same iat and arrival time as an earlier token of an issuer that is 10 minutes ahead.
func TestTokenDatedMinutesAheadDelaysNoLaterToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list := openList(t, replicated.Options{})
		revokeDuringPlayback(t, list, 10*time.Minute)
		time.Sleep(time.Minute)
		var violation error
		if list.IsRevoked(issueToken(0)) {
			violation = errors.New("a right clock's token is refused a minute after the revocation")
		}
		testtool.ExpectFailure(t, "a token dated ahead delays the later tokens of its subject", violation)
	})
}

func TestUnusedTokenOfAnIssuerThatIsADayAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list := openList(t, replicated.Options{})
		unused := revokeDuringPlayback(t, list, 24*time.Hour)
		time.Sleep(24 * time.Hour)
		var violation error
		if !list.IsRevoked(unused) {
			violation = errors.New("a token from before the revocation is accepted a day after it")
		}
		testtool.ExpectFailure(t, "an unused token of an issuer over 15 hours ahead passes a revocation", violation)
	})
}

// The later tokens have the same iat and arrival times as earlier ones of an issuer that is 30 s ahead.
func TestFastIssuersNewTokenWorksSoonAfterARevocationDuringPlayback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offset = 8 * time.Second
		list, playing := openList(t, replicated.Options{}), issueToken(offset)
		time.Sleep(10 * time.Second)
		requireCovered(t, list, playing, false)
		revokeName(t)(list)
		time.Sleep(2 * time.Second)
		requireCovered(t, list, issueToken(offset), true)
		time.Sleep(2 * time.Second)
		var violation error
		if list.IsRevoked(issueToken(offset)) {
			violation = errors.New("the second token from after the revocation is refused")
		}
		testtool.ExpectFailure(t, "a fast issuer's new tokens wait for 30 s after a revocation", violation)
		time.Sleep(postdatingWindow)
		requireCovered(t, list, issueToken(offset), false)
	})
}

// findRefusedNewToken revokes late in a second, and then checks a new token every 100 ms. It returns an error if one
// is refused after another has been admitted, or if none is admitted.
func findRefusedNewToken(t *testing.T, issuerOffset time.Duration) error {
	list := openList(t, replicated.Options{})
	time.Sleep(900 * time.Millisecond)
	revokeName(t)(list)
	time.Sleep(time.Second)
	var admitted *auth.Identity
	for range 100 {
		time.Sleep(100 * time.Millisecond)
		if token := issueToken(issuerOffset); !list.IsRevoked(token) && admitted == nil {
			admitted = &token
		}
		if admitted != nil && list.IsRevoked(*admitted) {
			return errors.New("the check of a later token has revoked an admitted one")
		}
	}
	if admitted == nil {
		return errors.New("no new token is admitted")
	}
	return nil
}

func TestIssuerUpToThreeSecondsAheadKeepsItsAdmittedTokens(t *testing.T) {
	for _, offset := range []time.Duration{2300 * time.Millisecond, 2800 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			if err := findRefusedNewToken(t, offset); err != nil {
				t.Errorf("offset %v: %v", offset, err)
			}
		})
	}
}

func TestIssuerJustOverThreeSecondsAheadKeepsItsAdmittedTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { requireNoError(t, findRefusedNewToken(t, 3500*time.Millisecond)) })
}

// The backend has two machines, and the clock of one is ahead.
func TestRefusalOfAPostdatedTokenChangesNoEarlierAnswer(t *testing.T) {
	for _, offset := range []time.Duration{5 * time.Second, 20 * time.Second, 40 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			list, deliver := openList(t, replicated.Options{}), revokeName(t)
			deliver(list)
			time.Sleep(time.Second)
			answers := map[auth.Identity]bool{issueToken(0): false}
			for range 40 {
				time.Sleep(700 * time.Millisecond)
				answers[issueToken(offset)] = true
				deliver(list)
				for token, isCovered := range answers {
					requireCovered(t, list, token, isCovered)
				}
			}
			time.Sleep(offset)
			for token, isCovered := range answers {
				requireCovered(t, list, token, isCovered)
			}
		})
	}
}

func TestRefusalOfAPostdatedTokenCoversTheUnusedTokensBeforeIt(t *testing.T) {
	for _, offset := range []time.Duration{20 * time.Second, 36 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			list, unused := openList(t, replicated.Options{}), issueToken(offset)
			time.Sleep(5 * time.Second)
			refused := issueToken(offset)
			refused.ExpiresAt = time.Now().Add(2 * DefaultLifetime).Unix()
			revokeName(t)(list)
			requireCovered(t, list, refused, true)
			time.Sleep(offset)
			requireCovered(t, list, unused, true)
			requireNoError(t, list.RemoveExpired(time.Unix(refused.ExpiresAt, 0)))
			requireCovered(t, list, refused, true)
		})
	}
}

func TestRepeatedRevocationUncoversNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list, unused := openList(t, replicated.Options{}), issueToken(50*time.Second)
		revokeName(t)(list)
		requireCovered(t, list, issueToken(55*time.Second), true)
		time.Sleep(25 * time.Second)
		revokeName(t)(list)
		time.Sleep(32 * time.Second)
		requireCovered(t, list, unused, true)
	})
}

func TestOlderReleaseCoversARefusedPostdatedToken(t *testing.T) {
	list, token := openList(t, replicated.Options{}), issueToken(20*time.Second)
	revokeName(t)(list)
	requireCovered(t, list, token, true)
	if entry, _ := list.FindEntry(entryKey{KindSubject, nameHash}); entry.RevokedAt < token.IssuedAt {
		t.Errorf("RevokedAt = %d, expected at least %d, because an older release reads no more", entry.RevokedAt, token.IssuedAt)
	}
}

func TestRefusedTokenGivesTheIssuersClockForTheNextRevocation(t *testing.T) {
	for _, isOlderRelease := range []bool{false, true} {
		for _, offset := range []time.Duration{10 * time.Minute, 24 * time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				list := openList(t, replicated.Options{})
				revokeName(t)(list)
				requireCovered(t, list, issueToken(offset), true)
				time.Sleep(6 * time.Second)
				unused := issueToken(offset)
				var entries []Entry
				requireNoError(t, json.Unmarshal(encodeRevocations(t, isOlderRelease), &entries))
				requireNoError(t, list.AddEntries(entries))
				time.Sleep(33 * time.Second)
				requireCovered(t, list, unused, true)
				requireCovered(t, list, issueToken(offset), false)
			})
		}
	}
}

func TestEarlierTokenOfAFastIssuerWhoseClockIsUnderestimated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offset = 20 * time.Second
		list, playing := openList(t, replicated.Options{}), issueToken(offset)
		time.Sleep(18 * time.Second)
		requireCovered(t, list, playing, false)
		earlier := issueToken(offset)
		time.Sleep(8 * time.Second)
		revokeName(t)(list)
		time.Sleep(10 * time.Second)
		requireCovered(t, list, issueToken(offset), true)
		var violation error
		if !list.IsRevoked(earlier) {
			violation = errors.New("a token from 8 s before the revocation is accepted")
		}
		testtool.ExpectFailure(t, "a fast issuer's unused token passes the revocation of a playing subject", violation)
	})
}

// Both tokens have the same iat claims and arrival times as new ones of an issuer that is 2 s ahead.
func TestEarlierTokenOfAnIssuerThatNoTokenShowsToBeFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offset = 20 * time.Second
		list, playing := openList(t, replicated.Options{}), issueToken(offset)
		time.Sleep(18 * time.Second)
		requireCovered(t, list, playing, false)
		earlier := issueToken(offset)
		time.Sleep(8 * time.Second)
		revokeName(t)(list)
		time.Sleep(10 * time.Second)
		var violation error
		if !list.IsRevoked(earlier) {
			violation = errors.New("a token from 8 s before the revocation is accepted")
		}
		testtool.ExpectFailure(t, "a fast issuer's unused token passes the revocation of a playing subject", violation)
	})
}

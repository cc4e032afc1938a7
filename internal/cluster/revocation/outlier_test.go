package revocation

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestMisdatedTokensBlockNoLaterToken(t *testing.T) {
	const day, millisecondOffset = 24 * 3600, 945_738_115_200 // The second is that of an iat in milliseconds in 2000.
	for _, offsets := range [][]int64{{16 * 3600}, {day}, {day, day + 1}, {millisecondOffset, millisecondOffset + 9}} {
		for _, isSeenBefore := range []bool{true, false} {
			t.Run(fmt.Sprint(offsets, isSeenBefore), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					list := openList(t, replicated.Options{})
					var misdated []auth.Identity
					for _, offset := range offsets {
						token := auth.Identity{SubjectHash: nameHash, IssuedAt: time.Now().Unix() + offset}
						if misdated = append(misdated, token); isSeenBefore {
							requireCovered(t, list, token, false)
						}
					}
					revokeName(t)(list)
					for _, pause := range []time.Duration{time.Second, time.Minute, time.Hour, 48 * time.Hour} {
						time.Sleep(pause)
						for _, token := range misdated {
							requireCovered(t, list, token, true)
						}
						requireCovered(t, list, issueToken(0), false)
					}
				})
			})
		}
	}
}

// The list cannot tell this token from one that an issuer with a smaller offset has signed after the revocation.
func TestFastIssuersEarlierTokenOfAnUnknownSubject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list, earlier := openList(t, replicated.Options{}), issueToken(5*time.Minute)
		revokeName(t)(list)
		time.Sleep(time.Minute)
		var violation error
		if !list.IsRevoked(earlier) {
			violation = errors.New("a token from before the revocation is accepted a minute after it")
		}
		testtool.ExpectFailure(t, "a fast issuer's unused token passes a revocation", violation)
	})
}

func TestLongerSecondRevocationKeepsARefusedTokenCovered(t *testing.T) {
	for _, offset := range []time.Duration{20 * time.Second, 16 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			list, token := openList(t, replicated.Options{}), issueToken(offset)
			for _, lifetime := range []time.Duration{time.Hour, DefaultLifetime} {
				entry := NewEntry(KindSubject, nameHash, time.Now(), lifetime)
				entry.createTime = time.Now()
				requireNoError(t, list.AddEntries([]Entry{entry}))
				list.IsRevoked(token)
				for range 2 { // The list forgets the issuer's clock.
					time.Sleep(issuerClockLifetime)
					list.IsRevoked(auth.Identity{})
				}
			}
			time.Sleep(2 * expiryMargin)
			requireNoError(t, list.RemoveExpired(time.Now()))
			if !list.IsRevoked(token) {
				t.Errorf("offset %v: the token is accepted after the first revocation's expiry", offset)
			}
		})
	}
}

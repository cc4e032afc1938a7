package revocation

import (
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/replicated"
)

// encodeRevocations returns the message that revokes the subject and ends the show now.
func encodeRevocations(t *testing.T, isOlderRelease bool) []byte {
	var entries []Entry
	for _, kind := range []Kind{KindSubject, KindShow} {
		entry := NewEntry(kind, nameHash, time.Now(), DefaultLifetime)
		entry.createTime = time.Now()
		if isOlderRelease {
			entry.createWallTime, entry.RequestTime = 0, 0
		}
		entries = append(entries, entry)
	}
	message, err := json.Marshal(entries)
	requireNoError(t, err)
	return message
}

func TestDelayInTransitDoesNotChangeWhichTokensAreCovered(t *testing.T) {
	for _, test := range []struct {
		issuerOffset, delay, receiverOffset time.Duration
		isOlderRelease                      bool
	}{
		{delay: 4 * time.Second},
		{delay: 25 * time.Second},
		{delay: 4 * time.Second, isOlderRelease: true},
		{delay: 4 * time.Second, issuerOffset: 20 * time.Second},
		{issuerOffset: 20 * time.Second, receiverOffset: -time.Hour},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				getWallTime := func() time.Time { return time.Now().Add(test.receiverOffset) }
				list := openList(t, replicated.Options{GetWallTime: getWallTime})
				earlier := issueToken(test.issuerOffset)
				requireCovered(t, list, earlier, false)
				message := encodeRevocations(t, test.isOlderRelease)
				time.Sleep(test.delay)
				later := earlier
				later.IssuedAt++
				var entries []Entry
				requireNoError(t, json.Unmarshal(message, &entries))
				requireNoError(t, list.AddEntries(entries))
				time.Sleep(time.Second)
				requireCovered(t, list, earlier, true)
				requireCovered(t, list, later, false)
			})
		})
	}
}

package revocation

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
)

func TestShowEndTimeIgnoresTheIssuersClock(t *testing.T) {
	for name, changeEntry := range map[string]func(*Entry){
		"current release":              func(*Entry) {},
		"through an older release":     func(entry *Entry) { entry.RequestTime = 0 },
		"repeated by an older release": func(entry *Entry) { entry.RequestTime -= time.Hour.Milliseconds() },
		"extended":                     func(entry *Entry) { entry.Expiry += int64(DefaultLifetime.Seconds()) },
	} {
		list, now := openList(t, replicated.Options{}), time.Now()
		entry := NewEntry(KindShow, auth.HashClaim("shoes"), now, DefaultLifetime)
		entry.RevokedAt += 120
		changeEntry(&entry)
		list.PublishEntry(entry)
		if actual, expected := list.FindShowEndTime("shoes"), now.Truncate(time.Second); !actual.Equal(expected) {
			t.Errorf("%s: end time = %s, expected %s", name, actual, expected)
		}
	}
}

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

func TestExtendedEntryHasTheTimeOfAnOlderReleasesLaterEnd(t *testing.T) {
	list, now := openList(t, replicated.Options{}), time.Now()
	list.PublishEntry(NewEntry(KindShow, auth.HashClaim("shoes"), now.Add(-time.Hour), 3*DefaultLifetime))
	later := NewEntry(KindShow, auth.HashClaim("shoes"), now, DefaultLifetime)
	later.RequestTime, later.createWallTime, later.createTime = 0, 0, now
	list.PublishEntry(later)
	if actual, expected := list.FindShowEndTime("shoes"), now.Truncate(time.Second); !actual.Equal(expected) {
		t.Errorf("end time = %s, expected %s", actual, expected)
	}
}

func TestCoveringEndTimeIsZeroForALaterToken(t *testing.T) {
	list, now := openList(t, replicated.Options{}), time.Now()
	list.PublishEntry(NewEntry(KindShow, auth.HashClaim("shoes"), now, DefaultLifetime))
	for issuedAt, expected := range map[int64]time.Time{now.Unix(): now.Truncate(time.Second), now.Unix() + 1: {}} {
		if actual := list.FindCoveringEndTime("shoes", issuedAt); !actual.Equal(expected) {
			t.Errorf("end time for iat %d = %s, expected %s", issuedAt, actual, expected)
		}
	}
}

package revocation

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

func TestShowEndTimeIgnoresTheIssuersClock(t *testing.T) {
	for name, changeEntry := range map[string]func(*Entry){
		"raised":   func(*Entry) {},
		"extended": func(entry *Entry) { entry.Expiry += int64(DefaultLifetime.Seconds()) },
	} {
		list, now := openList(t, replicated.Options{}), time.UnixMilli(time.Now().UnixMilli())
		entry := NewEndEntry("shoes", "fraud", now)
		entry.RevokedAt += 120
		changeEntry(&entry)
		list.PublishEntry(entry)
		expected := succession.End{Time: now.Add(time.Millisecond).UnixMicro(), Cutoff: now.Unix(), Message: "fraud"}
		if actual, _ := list.FindShowEnd("shoes"); actual != expected {
			t.Errorf("%s: end = %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestLatestEndHasItsOwnReasonInAnyOrder(t *testing.T) {
	earlier, later := NewEndEntry("shoes", "fraud", time.Now().Add(-time.Hour)), NewEndEntry("shoes", "", time.Now())
	earlier.Expiry += 2 * int64(DefaultLifetime.Seconds())
	if first, second := earlier.Merge(later), later.Merge(earlier); first.GetEnd() != later.GetEnd() || first.ComputeDigest() != second.ComputeDigest() {
		t.Errorf("the merges are %+v and %+v, expected the end of %+v", first, second, later)
	}
}

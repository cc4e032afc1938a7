package origin

import (
	"testing"
	"time"
)

// makeRefresh returns what an origin announces when its own clock has run for age since the generation's start.
func makeRefresh(age time.Duration) Announcement {
	return Announcement{Record: Record{Generation: 1, Host: &HostRecord{}}, Lifetime: RecordLifetime, Age: age}
}

func TestDelayDoesNotExtendARecord(t *testing.T) {
	const refreshCount, delay = 5, time.Minute
	startTime := time.Now()
	readTime, expectedExpiry := startTime.Add(delay), startTime.Add(refreshCount*RefreshInterval+RecordLifetime)
	var informed, uninformed CachedRecord
	informed.MergeAnnouncement(startTime, makeRefresh(0))
	for age := time.Duration(0); age <= refreshCount*RefreshInterval; age += RefreshInterval {
		informed.MergeAnnouncement(readTime, makeRefresh(age))
		uninformed.MergeAnnouncement(readTime, makeRefresh(age))
	}
	for range 3 {
		readTime = readTime.Add(RefreshInterval)
		informed.MergeAnnouncement(readTime, uninformed.MakeAnnouncement(readTime))
	}
	uninformed.MergeAnnouncement(readTime, informed.MakeAnnouncement(readTime))
	for name, record := range map[string]CachedRecord{"known before the pause": informed, "unknown": uninformed} {
		if !record.Expiry.Equal(expectedExpiry) {
			t.Errorf("%s: the expiry is late by %s, expected 0", name, record.Expiry.Sub(expectedExpiry))
		}
	}
}

func TestOriginWithAWrongClockStaysLive(t *testing.T) {
	for name, measureAge := range map[string]func(elapsed time.Duration) time.Duration{
		"slow by 1%": func(elapsed time.Duration) time.Duration { return elapsed - elapsed/100 },
		"fast by 1%": func(elapsed time.Duration) time.Duration { return elapsed + elapsed/100 },
		"set back by a suspension": func(elapsed time.Duration) time.Duration {
			if elapsed > time.Hour {
				return elapsed - time.Minute
			}
			return elapsed
		},
	} {
		var record CachedRecord
		startTime := time.Now()
		for elapsed := time.Duration(0); elapsed < 3*time.Hour; elapsed += RemoteRefreshInterval {
			now := startTime.Add(elapsed)
			record.MergeAnnouncement(now, makeRefresh(measureAge(elapsed)))
			if !record.IsLive(now.Add(RemoteRefreshInterval)) {
				t.Fatalf("clock %s: the record expires after %s, before the next refresh", name, elapsed)
			}
		}
	}
}

package sessionlimit

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

func TestTableEvictsOnlyTheOldestOfConcurrentSessions(t *testing.T) {
	type interval struct{ start, end int64 }
	for name, test := range map[string]struct {
		sessions []interval
		expected []int
	}{
		"at the limit":                       {[]interval{{0, 60}, {10, 60}}, nil},
		"above the limit":                    {[]interval{{10, 60}, {0, 60}, {20, 60}}, []int{1}},
		"silent session and its replacement": {[]interval{{0, 60}, {2, 24}, {20, 60}}, nil},
	} {
		sessions := newTable(2)
		evicted := map[int]bool{}
		for second := int64(0); second < 100; second += 2 {
			for index, interval := range test.sessions {
				isPlaying := second >= interval.start && second <= interval.end
				session := Session{ID: ids.SessionID{byte(index)}, Expiry: interval.start}
				if isPlaying && sessions.addReport(time.Unix(second, 0), session, start{}) != verdictAllowed {
					evicted[index] = true
				}
			}
			sessions.removeExpired(time.Unix(second, 0))
		}
		if actual := slices.Sorted(maps.Keys(evicted)); !slices.Equal(actual, test.expected) || len(sessions.subjects) != 0 {
			t.Errorf("%s: evicted %v, expected %v; %d subjects remain", name, actual, test.expected, len(sessions.subjects))
		}
	}
}

func TestRotatedSessionCountsOnce(t *testing.T) {
	sessions := newTable(1)
	for second := range int64(60) {
		id := ids.SessionID{ids.SessionPrefixSize: []byte{2, 1, 3}[second/20]}
		if sessions.addReport(time.Unix(second, 0), Session{ID: id}, start{}) != verdictAllowed {
			t.Fatalf("session %v is over the limit at second %d", id, second)
		}
	}
}

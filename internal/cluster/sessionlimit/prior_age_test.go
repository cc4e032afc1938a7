package sessionlimit

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

func TestPriorAgeOrdersSessions(t *testing.T) {
	type interval struct{ start, end, priorAge int64 }
	for name, test := range map[string]struct {
		sessions []interval
		expected []int
	}{
		"the older device reconnects":        {[]interval{{0, 22, 0}, {20, 60, 0}, {22, 60, 22}}, []int{2}},
		"the newer device reconnects":        {[]interval{{0, 60, 0}, {20, 22, 0}, {22, 60, 2}}, []int{0}},
		"both state the same start":          {[]interval{{20, 60, 10}, {22, 60, 12}}, []int{0}},
		"older than its own silent session":  {[]interval{{0, 24, 0}, {20, 60, 25}}, nil},
		"its own session answered no check":  {[]interval{{0, 34, 0}, {20, 60, 25}}, nil},
		"two of its own sessions are silent": {[]interval{{0, 24, 0}, {20, 26, 0}, {22, 60, 25}}, nil},
		"a false age does not evade a limit": {[]interval{{0, 60, 0}, {20, 60, 1000}}, []int{1}},
	} {
		sessions := newTable(1)
		evicted := map[int]bool{}
		for second := int64(0); second < 60; second += 2 {
			for index, interval := range test.sessions {
				if second < interval.start || second > interval.end || evicted[index] {
					continue
				}
				session := Session{ID: ids.SessionID{byte(index)}, Expiry: interval.start}
				if sessions.addReport(time.Unix(second, 0), session, start{}) != verdictAllowed {
					evicted[index] = true
				}
				sessions.setPriorAge(session, interval.priorAge)
			}
		}
		if actual := slices.Sorted(maps.Keys(evicted)); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: evicted %v, expected %v", name, actual, test.expected)
		}
	}
}

package sessionlimit

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/support/testtool"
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

// evictDevices lets a phone join a browser's show at second 20. The browser reconnects at each of reconnectionSeconds,
// and its previous session is reported for silenceSeconds more. It returns the devices that are stopped for good.
func evictDevices(silenceSeconds int64, reconnectionSeconds ...int64) (devices []string) {
	const phoneSecond, lastSecond = 20, 90
	sessions := newTable(1)
	startSeconds := append([]int64{phoneSecond, 0}, reconnectionSeconds...)
	isClosed := map[int]bool{}
	for second := range int64(lastSecond) {
		for index, startSecond := range startSeconds {
			device, replacementSecond, priorAge := "phone", int64(lastSecond), int64(0)
			if index > 0 {
				device, priorAge = "browser", startSecond
				if index+1 < len(startSeconds) {
					replacementSecond = startSeconds[index+1]
				}
			}
			if second < startSecond || second > replacementSecond+silenceSeconds || (second-startSecond)%2 != 0 ||
				isClosed[index] || slices.Contains(devices, device) {
				continue
			}
			session, started := Session{ID: ids.SessionID{byte(index)}, Expiry: startSecond}, start{}
			if second == startSecond {
				started.ShowHash[0] = 1
			}
			result := sessions.addReport(time.Unix(second, 0), session, started)
			sessions.setPriorAge(session, priorAge)
			isClosed[index] = result != verdictAllowed
			if result == verdictEvicted && second < replacementSecond {
				devices = append(devices, device)
			}
		}
	}
	return devices
}

func TestReconnectionsOfTheOlderDeviceStopOneDevice(t *testing.T) {
	for silenceSeconds := range int64(13) {
		for first := int64(21); first <= 28; first++ {
			for _, seconds := range [][]int64{{first}, {first, first + 2}, {first, first + 4}, {first, first + 7}} {
				if devices := evictDevices(silenceSeconds, seconds...); !slices.Equal(devices, []string{"browser"}) {
					t.Errorf("reconnections at %v with %d s of silence stop %v, expected the browser", seconds, silenceSeconds, devices)
				}
			}
		}
	}
}

// Two sessions of the browser evict the phone before the second one has stated its age.
func TestLatePriorAgeStopsNoSecondDevice(t *testing.T) {
	sessions := newTable(1)
	phone, silent, browser := Session{Expiry: 20}, Session{Expiry: 21}, Session{Expiry: 22}
	for second := int64(22); second <= 26; second += 2 {
		for _, session := range []Session{browser, silent, phone} {
			sessions.addReport(time.Unix(second, 0), session, start{})
		}
	}
	sessions.setPriorAge(browser, 22)
	if sessions.addReport(time.Unix(27, 0), browser, start{}) == verdictEvicted {
		t.Error("the browser is evicted too")
	}
}

func TestTwoSilentPredecessorsDoNotEvictTheOnlyDevice(t *testing.T) {
	sessions, current := newTable(1), Session{Expiry: 22}
	for second := int64(22); second <= 34; second += 2 {
		sessions.addReport(time.Unix(second, 0), Session{Expiry: 20}, start{})
		sessions.addReport(time.Unix(second, 0), Session{Expiry: 21}, start{})
		if sessions.addReport(time.Unix(second, 0), current, start{}) == verdictEvicted {
			t.Fatalf("the device's current session is evicted at second %d", second)
		}
		sessions.setPriorAge(current, 22)
	}
}

func TestFalsePriorAgesKeepAtMostTwoSessions(t *testing.T) {
	for seed := range uint64(200) {
		random, sessions := rand.New(rand.NewPCG(seed, 0)), newTable(1)
		playing, ranks := random.Perm(8), random.Perm(8)
		for second := int64(0); second <= 30; second += 2 {
			playing = slices.DeleteFunc(playing, func(index int) bool {
				session := Session{ID: ids.SessionID{byte(index)}}
				defer sessions.setPriorAge(session, int64(ranks[index]))
				return sessions.addReport(time.Unix(second, 0), session, start{}) != verdictAllowed
			})
			if count := len(playing); count == 0 || second >= 6 && count > 2 || second >= 18 && count > 1 {
				t.Fatalf("seed %d: %d sessions play after %d s", seed, count, second)
			}
		}
	}
}

// A relay that continues after a pause reads old input, so the predecessor seems responsive again.
func TestBrieflyResponsivePredecessorDoesNotEvictTheOnlyDevice(t *testing.T) {
	for _, responsiveSeconds := range [][]int64{{20, 22, 24, 26}, {20, 28, 30}} {
		sessions, predecessor, current := newTable(1), Session{}, Session{Expiry: 20}
		for second := int64(0); second <= 34; second += 2 {
			now := time.Unix(second, 0)
			sessions.addReport(now, predecessor, start{})
			if second < 20 || slices.Contains(responsiveSeconds, second) {
				sessions.markResponsive(now, predecessor)
			}
			if second >= 20 && sessions.addReport(now, current, start{}) != verdictAllowed {
				t.Fatalf("responsive at %v: the current session is closed at second %d", responsiveSeconds, second)
			}
			sessions.setPriorAge(current, 25)
		}
	}
}

// measureOverlap returns for how many seconds, up to 60, two sessions play under a limit of 1. The second one states a
// higher age. isResponsive tells whether the viewer of the first is responsive in the report of the given second.
func measureOverlap(isResponsive func(second int64) bool) (seconds int64) {
	const joinSecond, maxSeconds = 21, 60
	sessions, first, later := newTable(1), Session{}, Session{Expiry: joinSecond}
	for second := range int64(joinSecond + maxSeconds) {
		now, reported := time.Unix(second, 0), []Session{first, later}[second%2]
		if second < reported.Expiry {
			continue
		}
		if sessions.addReport(now, reported, start{}) != verdictAllowed {
			return second - joinSecond
		}
		if reported == later {
			sessions.setPriorAge(later, 1000)
		} else if isResponsive(second) {
			sessions.markResponsive(now, first)
		}
	}
	return maxSeconds
}

func TestExcessSessionEndsWithin12SecondsBesideAnIntermittentlySilentOne(t *testing.T) {
	if seconds := measureOverlap(func(int64) bool { return true }); seconds > 12 {
		t.Fatalf("two responsive sessions play for %d s, expected at most 12", seconds)
	}
	seconds := measureOverlap(func(second int64) bool { return second%8 != 0 })
	if seconds > 17 {
		t.Fatalf("two sessions play for %d s, expected at most the documented 17", seconds)
	}
	var violation error
	if seconds > 12 {
		violation = fmt.Errorf("two sessions play for %d s, expected at most 12", seconds)
	}
	testtool.ExpectFailure(t, "an intermittently silent session counts as a predecessor", violation)
}

package cascade

import (
	"fmt"
	"net/netip"
	"testing"
	"time"
)

// startLongTail starts shows at the relays of region 0, and returns their viewers on a third of the relays of region 1.
func (f *fleet) startLongTail() (viewers map[*node][]*observer) {
	const showCount = 36
	viewers = map[*node][]*observer{}
	for index := range showCount {
		show := fmt.Sprint("show-", index)
		f.regions[0][index%len(f.regions[0])].startHost(show, false)
		for relayIndex := index % 3; relayIndex < len(f.regions[1]); relayIndex += 3 {
			relay := f.regions[1][relayIndex]
			viewers[relay] = append(viewers[relay], relay.startObserver(show))
		}
	}
	time.Sleep(2 * time.Second)
	return viewers
}

// takeLongestGap returns the longest gap of the viewers at all running relays.
func takeLongestGap(viewers map[*node][]*observer) (longestGap time.Duration) {
	for relay, relayViewers := range viewers {
		for _, viewer := range relayViewers {
			if relay.ctx.Err() == nil {
				longestGap = max(longestGap, viewer.takeLongestGap())
			}
		}
	}
	return longestGap
}

// measureWork returns the subscriptions that all relays open in duration, and the bytes that they pull from other regions.
func (f *fleet) measureWork(duration time.Duration) (openedCount, backboneByteCount uint64) {
	sum := func() (opened, pulled uint64) {
		for _, n := range f.nodesByAddress.Range {
			opened += n.(*node).GetOpenedLinkCount()
			pulled += n.(*node).pulledByteCounts[DistanceOtherRegion].Load()
		}
		return opened, pulled
	}
	startOpened, startPulled := sum()
	time.Sleep(duration)
	endOpened, endPulled := sum()
	return endOpened - startOpened, endPulled - startPulled
}

func TestLateNetworkAddsNoSubscriptionsAndNoCopies(t *testing.T) {
	t.Parallel()
	runFleet(t, DefaultFanOut, []int{6, 12, 3}, func(t *testing.T, f *fleet) {
		const duration = 5 * stutterPeriod
		viewers := f.startLongTail()
		_, timelyByteCount := f.measureWork(duration)
		f.isStuttering.Store(new(func(_, _ *node) bool { return true }))
		time.Sleep(2 * duration)
		takeLongestGap(viewers)
		openedCount, byteCount := f.measureWork(duration)
		longestGap := takeLongestGap(viewers)
		t.Logf("%d subscriptions, a gap of %v, and %d bytes between regions instead of %d", openedCount, longestGap, byteCount, timelyByteCount)
		if openedCount > searchRate || byteCount > timelyByteCount*3/2 || longestGap > 2*stutterPeriod {
			t.Errorf("expected at most %d subscriptions, a gap of %v, and 1.5 times the bytes", searchRate, 2*stutterPeriod)
		}
		for _, relay := range f.regions[1][:2] {
			relay.kill()
		}
		time.Sleep(2 * duration)
		longestGap = takeLongestGap(viewers)
		if t.Logf("gap of %v after two deaths", longestGap); longestGap > 2*lateNetworkSilence {
			t.Errorf("expected at most %v", 2*lateNetworkSilence)
		}
	})
}

func TestOnlyRepeatedGapsOfMostParentsMakeTheNetworkLate(t *testing.T) {
	for name, test := range map[string]struct {
		intermittentCount, steadyCount, gapCount int
		expectedLate                             bool
	}{
		"one pause of this relay": {40, 0, 1, false},
		"all parents of one show": {minIntermittentCount - 1, 0, 3, false},
		"a third of the parents":  {10, 20, 3, false},
		"half of the parents":     {10, 10, 2, true},
	} {
		detector, now := lateNetworkDetector{gaps: map[netip.AddrPort]gapTimes{}}, time.Now()
		makeAddress := func(index int) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index)) }
		listParents := func() map[netip.AddrPort]bool {
			parents := map[netip.AddrPort]bool{}
			for index := range test.intermittentCount + test.steadyCount {
				parents[makeAddress(index)] = true
			}
			return parents
		}
		for range test.gapCount {
			now = now.Add(time.Second)
			for index := range 2 * test.intermittentCount { // Each parent has two subscriptions.
				detector.recordGap(now, makeAddress(index/2))
			}
		}
		if detector.updateState(now, listParents); detector.isLate.Load() != test.expectedLate {
			t.Errorf("%s: isLate = %t, expected %t", name, detector.isLate.Load(), test.expectedLate)
		}
		if detector.updateState(now.Add(gapWindow), listParents); detector.isLate.Load() || len(detector.gaps) > 0 {
			t.Errorf("%s: isLate = %t with %d parents after gapWindow, expected neither", name, detector.isLate.Load(), len(detector.gaps))
		}
	}
}

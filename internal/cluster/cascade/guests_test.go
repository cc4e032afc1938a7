package cascade

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows"
)

func (n *node) startGuest(show, parent string, token byte) *origin.Publication {
	host := makeHost(token)
	host.Parent, host.Subject, host.OfferTime = parent, "user-"+show, n.NewOfferTime()
	return n.startHostAs(show, host)
}

// The origins of the first and the last publisher are in different regions, so frames and routes take different paths.
func TestParentsViewerReadsNoFrameOfAnotherPublisher(t *testing.T) {
	for _, otherParent := range []string{"", "other"} {
		runFleet(t, 3, []int{5, 5}, func(t *testing.T, f *fleet) {
			var feeds []*Feed
			for _, n := range slices.Concat(f.regions...) {
				feeds = append(feeds, n.Acquire("ann"))
			}
			origins := []*node{f.regions[0][0], f.regions[1][0], f.regions[0][1], f.regions[1][1]}
			isGuestGeneration := map[media.Generation]bool{}
			for index, parent := range []string{otherParent, testShow, otherParent, testShow} {
				origins[index].startGuest("ann", parent, byte(index+1))
				readCount := 0
				for range 3000 {
					time.Sleep(time.Millisecond)
					entry := origins[index].routes.Find("ann")
					isGuestGeneration[entry.Generation] = entry.Parent == testShow
					readCount = 0
					for _, feed := range feeds {
						if !feed.BeginGuestRead(auth.HashClaim(testShow)) {
							continue
						}
						frame := feed.Stream.GetLatest(media.FirstVideoTrack)
						if feed.EndGuestRead(); frame != nil && !isGuestGeneration[frame.Generation] {
							t.Fatalf("publisher %d: the parent's viewer has read generation %d", index, frame.Generation)
						} else if frame != nil {
							readCount++
						}
					}
				}
				if expected := map[bool]int{true: len(feeds)}[parent == testShow]; readCount != expected {
					t.Errorf("publisher %d: %d relays serve the parent's viewers, expected %d", index, readCount, expected)
				}
			}
		})
	}
}

func TestFourOfSixSimultaneousGuestsStayWithoutTheRegistry(t *testing.T) {
	runFleet(t, 3, []int{4, 4}, func(t *testing.T, f *fleet) {
		f.registry.Kill(0)
		nodes, host := slices.Concat(f.regions...), makeHost(1)
		host.Settings = shows.Settings{PresentationDelayMillis: 400, Record: true}
		nodes[0].startHostAs(testShow, host)
		viewer := nodes[7].Acquire(testShow)
		time.Sleep(2 * time.Second)
		var guests []*origin.Publication
		var expected []shows.Guest
		for index, n := range nodes[1:7] {
			time.Sleep(time.Millisecond)
			name := fmt.Sprint("guest-", index)
			guests, expected = append(guests, n.startGuest(name, testShow, 2)), append(expected, shows.Guest{Show: name, Subject: "user-" + name})
		}
		time.Sleep(5 * time.Second)
		for index, guest := range guests {
			checkState(t, expected[index].Show, guest, map[bool]origin.State{true: origin.StateActive, false: origin.StateRefused}[index < shows.MaxGuestCount])
		}
		checkList := func(expected []shows.Guest) {
			t.Helper()
			if actual, _ := new(cue.GuestReader).ReadGuests(viewer.Stream.GetLatestKeyframe(media.FirstVideoTrack)); !slices.Equal(actual, expected) {
				t.Errorf("list of the latest keyframe = %v, expected %v", actual, expected)
			}
		}
		checkList(expected[:4])
		if actual := *guests[0].GetGuests(); !slices.Equal(actual, expected[:4]) {
			t.Errorf("list of a guest = %v, expected %v", actual, expected[:4])
		}
		if settings := nodes[7].routes.Find("guest-0").Settings; settings != host.Settings {
			t.Errorf("settings of a guest = %+v, expected the parent's", settings)
		}
		for _, refused := range [][2]string{{"guest-4", testShow}, {"nested", "guest-0"}, {testShow, "other"}} {
			if nodes[7].CheckGuest(refused[0], refused[1]) == nil {
				t.Errorf("%s may be a guest of %s", refused[0], refused[1])
			}
		}
		if err := nodes[7].CheckGuest("guest-3", testShow); err != nil {
			t.Errorf("a guest cannot reconnect: %v", err)
		}

		guests[0].Close()
		nodes[2].kill()
		time.Sleep(25 * time.Second)
		checkList(expected[2:4])
	})
}

func TestGuestsFeedTakesNoFrameBeforeItsRoute(t *testing.T) {
	runFleet(t, 3, []int{2}, func(t *testing.T, f *fleet) {
		f.regions[0][0].startGuest("ann", testShow, 1)
		feed := f.regions[0][1].Acquire("ann")
		time.Sleep(2 * time.Second)
		u, generation := feed.state.upstream.Load(), feed.Stream.GetGeneration()
		u.mutex.Lock()
		parent := u.subscriptions[0]
		u.mutex.Unlock()
		next := generation + 1_000_000
		parent.HandleFrame(time.Now(), &media.Frame{Track: media.FirstVideoTrack, Keyframe: true, Generation: next, Position: media.Position(next)})
		if actual := feed.Stream.GetGeneration(); actual != generation || generation == 0 {
			t.Errorf("generation = %d, expected that of the route, %d", actual, generation)
		}
	})
}

// A relay that was paused gets only the latest route, and then the frames in its socket.
func TestGuestsFeedRefusesTheFramesOfASkippedRoute(t *testing.T) {
	runFleet(t, 3, []int{2}, func(t *testing.T, f *fleet) {
		f.regions[0][0].startGuest("ann", testShow, 1)
		relay := f.regions[0][1]
		feed := relay.Acquire("ann")
		time.Sleep(2 * time.Second)
		latest := relay.routes.Find("ann")
		skipped := latest.Generation + 1_000_000
		latest.Generation, latest.LinkGeneration = skipped+1_000_000, skipped+1_000_000
		now := relay.lock()
		feed.state.source.ApplyRoute(now, latest)
		relay.mutex.Unlock()
		if feed.Stream.Append(&media.Frame{Track: media.FirstVideoTrack, Keyframe: true, Generation: skipped, Position: media.Position(skipped)}) {
			t.Errorf("the stream has accepted generation %d, expected none before %d", skipped, latest.LinkGeneration)
		}
	})
}

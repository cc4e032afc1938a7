package cascade

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

func makeHost(token byte) origin.Host {
	return origin.Host{
		Identity: auth.Identity{TokenHash: [32]byte{token}, IssuedAt: int64(token)}, OfferTime: time.Now(),
	}
}

func checkState(t *testing.T, name string, publication *origin.Publication, expected origin.State) {
	t.Helper()
	if state := publication.State(); state != expected && (expected != origin.StateWaiting || !state.IsWaiting()) {
		t.Errorf("%s: state = %d, expected %d", name, state, expected)
	}
}

func (o observers) checkEmpty(t *testing.T, phase string) {
	t.Helper()
	for n, observer := range o {
		if n.ctx.Err() == nil && observer.Stream.GetLatest(media.FirstVideoTrack) != nil {
			t.Errorf("%s: %s still has frames", phase, n.member.Name)
		}
	}
}

func TestNoRelayKeepsFramesAfterTheHostHasGone(t *testing.T) {
	runFleet(t, 3, []int{6, 6}, func(t *testing.T, f *fleet) {
		originNode := f.regions[0][0]
		viewers := startObservers(slices.Concat(f.regions...)...)
		publication := originNode.startHost(testShow, false)
		time.Sleep(3 * time.Second)
		publication.Close()
		time.Sleep(time.Millisecond)
		startObservers(f.regions[0]...).checkEmpty(t, "viewers who join after the host has left")
		time.Sleep(time.Second)
		viewers.checkEmpty(t, "host left")

		originNode.startHost(testShow, false)
		time.Sleep(time.Second)
		viewers.checkPlayback("next host", originNode, 2*time.Second)
		originNode.kill()
		time.Sleep(route.Lifetime + time.Second)
		viewers.checkEmpty(t, "origin dead")
	})
}

// The host is never closed here, as at an origin that has not learned of the end.
func TestEveryRelayEnforcesTheEndOfAShow(t *testing.T) {
	runFleet(t, 3, []int{6, 6}, func(t *testing.T, f *fleet) {
		viewers := startObservers(slices.Concat(f.regions...)...)
		standby := makeHost(2)
		standby.IsStandby = true
		f.regions[0][0].startHostAs(testShow, makeHost(1))
		f.regions[0][1].startHostAs(testShow, standby)
		time.Sleep(3 * time.Second)
		f.endTime.Store(2)
		startObservers(f.regions[1]...).checkEmpty(t, "viewers who join after the end")
		for range 50 {
			time.Sleep(tickInterval)
			viewers.checkEmpty(t, "show ended")
		}
		f.regions[0][2].startHostAs(testShow, makeHost(3))
		time.Sleep(time.Second)
		viewers.checkPlayback("host with a later token", f.regions[0][2], 6*time.Second)
	})
}

func TestReplacedTokenWaitsUntilItsSuccessorStops(t *testing.T) {
	for name, test := range map[string]struct {
		secondToken byte
		secondIndex int
	}{"two tokens": {2, 0}, "one token": {1, 0}, "two origins": {2, 1}} {
		runFleet(t, 3, []int{4}, func(t *testing.T, f *fleet) {
			firstOrigin, secondOrigin := f.regions[0][0], f.regions[0][test.secondIndex]
			viewers := startObservers(f.regions[0][3])
			first := firstOrigin.startHostAs(testShow, makeHost(1))
			time.Sleep(5 * time.Second)
			second := secondOrigin.startHostAs(testShow, makeHost(test.secondToken))
			time.Sleep(2 * time.Second)
			reconnected := firstOrigin.startHostAs(testShow, makeHost(1))
			time.Sleep(2 * time.Minute)
			checkState(t, name+", first host", first, origin.StateReplaced)
			checkState(t, name+", second host", second, origin.StateActive)
			checkState(t, name+", reconnected host", reconnected, origin.StateWaiting)
			second.Close()
			time.Sleep(time.Second)
			viewers.checkPlayback(name, firstOrigin, 200*time.Millisecond)
		})
	}
}

func TestReplacedTokenDoesNotWaitForASilentSuccessor(t *testing.T) {
	runFleet(t, 3, []int{1}, func(t *testing.T, f *fleet) {
		originNode := f.regions[0][0]
		originNode.startHostAs(testShow, makeHost(1))
		time.Sleep(time.Second)
		originNode.AddHost(testShow, makeHost(1))
		time.Sleep(2 * time.Second)
		checkState(t, "third connection", originNode.startHostAs(testShow, makeHost(1)), origin.StateActive)
	})
}

// publishRouteWithFastClock ends a generation that is 10 minutes ahead, and returns the limit of its positions.
func (n *node) publishRouteWithFastClock() media.Position {
	now := time.Now()
	entry := n.routes.Publish(now, route.Entry{StartTime: now, Route: route.Route{
		Show: testShow, Generation: media.Generation(now.Add(10 * time.Minute).UnixMilli()), HasEnded: true,
	}})
	return entry.ComputePositionLimit(now)
}

// startHostWithFastClock starts a host whose generation is 10 minutes ahead.
func (n *node) startHostWithFastClock() *origin.Publication {
	n.publishRouteWithFastClock()
	return n.startHost(testShow, false)
}

func TestHostOfRestartedRegionExceedsPositionsThatAnotherRegionHolds(t *testing.T) {
	runFleet(t, 3, []int{3, 4}, func(t *testing.T, f *fleet) {
		f.regions[0][0].startHostWithFastClock()
		viewers := startObservers(f.regions[1]...)
		time.Sleep(3 * time.Second)
		for index, n := range f.regions[0] {
			n.kill()
			f.regions[0][index] = f.startNode(n.member, n.GetSnapshot())
		}
		publication := f.regions[0][1].startHost(testShow, false)
		time.Sleep(3 * time.Second)
		// The new processes first need TCP, TLS and the upgrade for a link to the other region.
		const linkOpeningTime = 6 * simulatedBackboneDelay
		viewers.checkPlayback("region restarted", f.regions[0][1], 700*time.Millisecond+linkOpeningTime)
		checkState(t, "new host", publication, origin.StateActive)
	})
}

func TestLaterHostWinsOverFastClockAfterFailedLookup(t *testing.T) {
	runFleet(t, 3, []int{6}, func(t *testing.T, f *fleet) {
		ranked := rankNodes(f.regions[0])
		first := ranked[4].startHostWithFastClock()
		viewers := startObservers(ranked[:4]...)
		time.Sleep(3 * time.Second)
		f.isBlocked.Store(new(func(a, _ *node) bool { return a == ranked[5] }))
		second := ranked[5].startHost(testShow, false)
		f.isBlocked.Store(nil)
		time.Sleep(4 * time.Second)
		viewers.checkPlayback("later host", ranked[5], 200*time.Millisecond)
		checkState(t, "first host", first, origin.StateReplaced)
		checkState(t, "second host", second, origin.StateActive)
	})
}

func TestFirstFrameAtANewOriginHasTheConfirmedCuesAndSettings(t *testing.T) {
	runFleet(t, 3, []int{2}, func(t *testing.T, f *fleet) {
		first, second := f.regions[0][0], f.regions[0][1]
		backend := f.registry.StartClient(f.ctx, f.network.AddNode(f.ctx, "backend:1").Client, state.Node{})
		posted, err := cue.New(time.Now(), "sale", nil, time.Hour)
		_, postErr := backend.PostCue(f.ctx, testShow, posted)
		_, patchErr := backend.PatchSettings(f.ctx, testShow, shows.SettingsPatch{PresentationDelayMillis: new(400)})
		if err := errors.Join(err, postErr, patchErr); err != nil {
			t.Fatal(err)
		}
		for _, originNode := range []*node{first, second} {
			publication := originNode.AddHost(testShow, origin.Host{OfferTime: originNode.NewOfferTime()})
			publication.AppendFrame(&media.Frame{
				Track: media.FirstVideoTrack, Keyframe: true, Data: []byte{0, 0, 0, 1, 0x65, 1}, CaptureTime: time.Now().UnixMicro(),
			})
			time.Sleep(tickInterval)
			stream := originNode.FindStream(testShow)
			if frame := stream.GetLatest(media.FirstVideoTrack); !bytes.Contains(frame.Data, []byte(`"sale"`)) ||
				stream.GetSettings().PresentationDelayMillis != 400 {
				t.Errorf("%s: first frame = %q with %+v, expected the cue and 400 ms", originNode.member.Name, frame.Data, stream.GetSettings())
			}
			originNode.kill()
			time.Sleep(2 * route.Lifetime)
		}
	})
}

func TestNewOriginWithoutAnyVoterTakesTheCuesFromTheRelaysOfTheShow(t *testing.T) {
	runFleet(t, 3, []int{4}, func(t *testing.T, f *fleet) {
		ranked := f.regions[0]
		backend := f.registry.StartClient(f.ctx, f.network.AddNode(f.ctx, "backend:1").Client, state.Node{})
		posted, err := cue.New(time.Now(), "sale", nil, time.Hour)
		_, postErr := backend.PostCue(f.ctx, testShow, posted)
		if err := errors.Join(err, postErr); err != nil {
			t.Fatal(err)
		}
		startPublisher := func(originNode *node, host origin.Host) *origin.Publication {
			host.OfferTime = originNode.NewOfferTime()
			publication := originNode.AddHost(testShow, host)
			publication.AppendFrame(&media.Frame{
				Track: media.FirstVideoTrack, Keyframe: true, Data: []byte{0, 0, 0, 1, 0x65, 1}, CaptureTime: time.Now().UnixMicro(),
			})
			time.Sleep(succession.InputTimeout + tickInterval)
			return publication
		}
		for _, relay := range ranked[1:3] {
			defer relay.Acquire(testShow).Release()
		}
		host := origin.Host{PreviousID: ranked[0].NewOfferTime().UnixMicro()}
		startPublisher(ranked[0], host)
		f.registry.Kill(0)
		ranked[0].kill()
		checkState(t, "reconnected publisher", startPublisher(ranked[3], host), origin.StateActive)
		var reader cue.Reader
		messages := reader.ReadCues(ranked[3].FindStream(testShow).GetLatest(media.FirstVideoTrack))
		if len(messages) != 1 || messages[0].ID != "sale" || messages[0].TTLSeconds != 3600 || messages[0].AgeMillis < 900 {
			t.Errorf("cues of the first frame = %+v, expected sale with its lifetime and age", messages)
		}
	})
}

func TestPublisherStartsReconnectsAndIsWatchedEverywhereWithoutAnyVoter(t *testing.T) {
	runFleet(t, 3, []int{4, 4}, func(t *testing.T, f *fleet) {
		f.registry.Kill(0)
		first, second, third := f.regions[0][0], f.regions[1][0], f.regions[0][1]
		host := makeHost(1)
		host.PreviousID = first.NewOfferTime().UnixMicro()
		viewers := startObservers(slices.Concat(f.regions...)...)
		const startLimit = succession.InputTimeout + simulatedBackboneDelay + coldStartTime + 2*frameInterval
		for _, next := range []*node{first, second} {
			next.startHostAs(testShow, host)
			time.Sleep(time.Minute)
			viewers.checkPlayback("at "+next.member.Name, next, startLimit)
			next.kill()
		}
		third.startHostAs(testShow, makeHost(2))
		time.Sleep(time.Minute)
		viewers.checkPlayback("another publisher", third, succession.StallTimeout+startLimit)
	})
}

package e2e

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// viewerInterruptions are the pairs of calls that stop a viewer's playback and start it again.
var viewerInterruptions = map[string]struct{ stop, start func(*client.Viewer) }{
	"pause":   {(*client.Viewer).Pause, (*client.Viewer).Resume},
	"prepare": {(*client.Viewer).Prepare, (*client.Viewer).Play},
}

// createViewer returns a viewer of the show, with a valid token unless options has one.
func (c sdkCluster) createViewer(options client.Options) *client.Viewer {
	options.Bootstrap, options.Show = c.fetchBootstrap(), sdkShow
	if options.Token == "" {
		options.Token = signToken(c.t, c.Cluster, sdkShow, auth.RoleViewer)
	}
	viewer, err := client.New(options)
	requireNoError(c.t, err)
	return viewer
}

// runUntilCleanup runs viewer until the test ends.
func runUntilCleanup(t *testing.T, viewer *client.Viewer) {
	result := make(chan error, 1)
	go func() { result <- viewer.Run(t.Context()) }()
	t.Cleanup(func() { requireNoError(t, <-result) })
}

func waitForCount(t *testing.T, name string, count *atomic.Int32, minimum int32) {
	t.Helper()
	waitUntil(t, func() error {
		if actual := count.Load(); actual < minimum {
			return fmt.Errorf("%d %s, expected at least %d", actual, name, minimum)
		}
		return nil
	})
}

func TestStallEndsAfterAnInterruption(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	var checks []func()
	for name, interruption := range viewerInterruptions {
		var stallCount, endCount, frameCount atomic.Int32
		viewer := cluster.createViewer(client.Options{
			OnFrame: func(client.Frame) { frameCount.Add(1) },
			OnEvent: func(event client.Event) {
				if counter := map[client.EventKind]*atomic.Int32{client.EventStall: &stallCount, client.EventStallEnd: &endCount}[event.Kind]; counter != nil {
					counter.Add(1)
				}
			},
		})
		runUntilCleanup(t, viewer)
		waitForCount(t, "stall events", &stallCount, 1)
		interruption.stop(viewer)
		checks = append(checks, func() {
			interruption.start(viewer)
			waitForCount(t, "frames", &frameCount, 30)
			waitUntil(t, func() error {
				if stallCount.Load() != endCount.Load() {
					return fmt.Errorf("%s: %d stall and %d stall_end events during playback", name, stallCount.Load(), endCount.Load())
				}
				return nil
			})
		})
	}
	cluster.startClient("publish", auth.RolePublisher)
	cluster.playAsSubject("bystander")
	for _, check := range checks {
		check()
	}
}

func TestKeyframeFollowsAnInterruptionInACallback(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	cluster.startClient("publish", auth.RolePublisher)
	for name, interruption := range viewerInterruptions {
		var viewer *client.Viewer
		var interruptionCount, violationCount atomic.Int32
		needsKeyframe, frameCount := false, 0
		viewer = cluster.createViewer(client.Options{OnVideo: func(frame client.VideoFrame) {
			if needsKeyframe && !frame.IsKeyframe {
				violationCount.Add(1)
			}
			needsKeyframe = false
			switch frameCount++; frameCount % 10 {
			case 8:
				time.Sleep(200 * time.Millisecond) // Several frames are then due in one poll.
			case 0:
				interruption.stop(viewer)
				interruption.start(viewer)
				needsKeyframe = true
				interruptionCount.Add(1)
			}
		}})
		runUntilCleanup(t, viewer)
		waitForCount(t, "interruptions", &interruptionCount, 4)
		if count := violationCount.Load(); count > 0 {
			t.Errorf("%s: a delta frame followed %d interruptions, expected a keyframe", name, count)
		}
	}
}

func TestTokenRefreshRunsOnceAndNotDuringAPause(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	expiredToken, err := cluster.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, IssuedAt: time.Now().Add(-2 * time.Hour)})
	requireNoError(t, err)
	validToken := signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)
	var mutex sync.Mutex
	var callTimes []time.Time
	var callCount, canceledCount, frameCount atomic.Int32
	const failedCallCount = 4
	viewer := cluster.createViewer(client.Options{
		Token: expiredToken, OnFrame: func(client.Frame) { frameCount.Add(1) },
		RefreshToken: func(ctx context.Context) (string, error) {
			mutex.Lock()
			callTimes = append(callTimes, time.Now())
			mutex.Unlock()
			switch count := callCount.Add(1); {
			case count <= failedCallCount:
				return "", errors.New("the backend is unavailable")
			case count == failedCallCount+1:
				<-ctx.Done()
				canceledCount.Add(1)
				return "", ctx.Err()
			}
			return validToken, nil
		},
	})
	runUntilCleanup(t, viewer)
	for count := range int32(failedCallCount) {
		waitForCount(t, "calls", &callCount, count+1)
		viewer.NotifyNetworkChange()
	}
	waitForCount(t, "calls", &callCount, failedCallCount+1)
	viewer.Pause()
	waitForCount(t, "canceled calls", &canceledCount, 1)
	time.Sleep(1500 * time.Millisecond)
	if count := callCount.Load(); count != failedCallCount+1 {
		t.Errorf("%d calls by the end of the pause, expected %d", count, failedCallCount+1)
	}
	viewer.Resume()
	waitForCount(t, "frames", &frameCount, 1)
	mutex.Lock()
	defer mutex.Unlock()
	// A network change may cancel a call, whose successor then counts from the instant at which it was scheduled.
	if elapsed := callTimes[failedCallCount].Sub(callTimes[0]); elapsed < (failedCallCount-1)*time.Second {
		t.Errorf("%d calls within %s, expected one a second", failedCallCount+1, elapsed)
	}
}

package cascade

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// increaseDelay adds 2 s to delay within 4 s, in steps that no silence timeout detects.
func increaseDelay(delay *atomic.Int64) {
	for range 200 {
		delay.Add(int64(10 * time.Millisecond))
		time.Sleep(20 * time.Millisecond)
	}
}

func TestLateParentIsReplacedUntilItRecovers(t *testing.T) {
	for _, test := range []struct {
		hasTimelyAudio bool
		clockOffset    time.Duration
	}{{false, 0}, {true, 0}, {false, time.Minute}} {
		runLargeAndSmallFleet(t, 2, []int{1, 8}, func(t *testing.T, f *fleet) {
			originNode, lateRoot, phase := f.regions[0][0], rankNodes(f.regions[1])[0], fmt.Sprintf("%+v", test)
			originNode.hostDelay.Store(int64(-test.clockOffset))
			publication := originNode.startHost(testShow, false)
			f.workers.Go(func() {
				for ; test.hasTimelyAudio && f.ctx.Err() == nil; time.Sleep(frameInterval) {
					publication.AppendFrame(&media.Frame{Track: media.AudioTrack, Keyframe: true, CaptureTime: time.Now().UnixMicro()})
				}
			})
			viewers := startObservers(f.regions[1]...)
			time.Sleep(time.Second)
			increaseDelay(&lateRoot.videoDelay)
			time.Sleep(2 * time.Second)
			for n, viewer := range viewers {
				captureTime := time.UnixMicro(viewer.Stream.GetLatest(media.FirstVideoTrack).CaptureTime)
				if delay := time.Since(captureTime) + test.clockOffset; delay > 200*time.Millisecond {
					t.Errorf("%s: %s has a delay of %v, expected at most 200ms", phase, n.member.Name, delay)
				}
			}
			lateRoot.videoDelay.Store(0)
			time.Sleep(3 * time.Second)
			viewers.checkPlayback(phase, originNode, 500*time.Millisecond)
			f.checkTree(phase, treeShape{depth: 3, childCount: 2, copiesPerRegion: 2})
		})
	}
}

func TestLateHostCausesNoReparenting(t *testing.T) {
	runLargeFleet(t, 2, []int{1, 8}, func(t *testing.T, f *fleet) {
		originNode := f.regions[0][0]
		originNode.startHost(testShow, false)
		viewers := startObservers(f.regions[1]...)
		time.Sleep(time.Second)
		parentNames := map[*node]string{}
		for n := range viewers {
			parentNames[n] = n.ListShows()[0].ParentName
		}
		f.workers.Go(func() { increaseDelay(&originNode.hostDelay) })
		for range time.Minute / tickInterval {
			time.Sleep(tickInterval)
			for n, expected := range parentNames {
				if name, linkCount := n.ListShows()[0].ParentName, n.GetOpenedLinkCount(); name != expected || linkCount > 3 {
					t.Fatalf("%s has parent %q after %d links, expected %q and at most 3", n.member.Name, name, linkCount, expected)
				}
			}
			if shape := f.measureTree(); shape.copiesPerRegion != remoteRootCount {
				t.Fatalf("%d copies enter the region, expected %d", shape.copiesPerRegion, remoteRootCount)
			}
		}
		viewers.checkPlayback("late host", originNode, 500*time.Millisecond)
		f.checkTree("late host", treeShape{depth: 3, childCount: 2, copiesPerRegion: 2})
	})
}

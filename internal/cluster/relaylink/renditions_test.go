package relaylink

import (
	"math"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
)

func TestHigherRenditionEndsWhereTheLowestOneStarts(t *testing.T) {
	const highest, lowest = media.FirstVideoTrack, media.FirstVideoTrack + 2
	n := newNetwork(t, 1)
	n.lowerRenditionCount = 2
	show := n.addPair(80 * time.Millisecond).addShow(1).subscribe(validToken)
	checkBestRendition := func(expected media.Track) {
		t.Helper()
		if track, _ := congestion.PickRendition(show.childStream, math.MaxInt); track != expected {
			t.Errorf("the child's best rendition = %d, expected %d", track, expected)
		}
	}
	n.run(3 * time.Second)
	n.bottleneck = link.NewBottleneck(n.Now(), 1900, 25_000)
	for deadline := n.Now().Add(10 * time.Second); !show.parentStream.TakeKeyframeRequest(lowest); n.run(step) {
		if n.Now().After(deadline) {
			t.Fatal("the parent requested no keyframe of the lowest rendition")
		}
	}
	n.run(100 * time.Millisecond)
	show.appendFrame(n.Now(), lowest, keyframeSize/renditionDivisors[lowest])
	keyframe := show.parentStream.GetLatest(lowest)
	n.run(800 * time.Millisecond)
	checkBestRendition(lowest)
	gap := keyframe.CaptureOffset() - show.childStream.GetLatest(highest).CaptureOffset()
	if gap < 0 || gap > videoFrameInterval {
		t.Errorf("the highest rendition ends %v before the keyframe, expected 0 to %v", gap, videoFrameInterval)
	}
	n.bottleneck = nil
	n.run(restoreDelay + 7*time.Second)
	checkBestRendition(highest)
}

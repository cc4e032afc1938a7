package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestJoinWithoutAPassObeysMaxBitrate(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{
		Regions: []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}},
	}), t}
	cluster.startClient("publish", auth.RolePublisher, "--kbps", "2000,100", "--gop", "1s")
	// measureLargestFrame joins, and returns the size of the largest of the first frameCount video frames.
	measureLargestFrame := func(maxBitrate int, frameCount int32) int32 {
		var receivedCount, largestSize atomic.Int32
		viewer := cluster.createViewer(client.Options{MaxBitrate: maxBitrate, OnVideo: func(frame client.VideoFrame) {
			largestSize.Store(max(largestSize.Load(), int32(len(frame.Data))))
			receivedCount.Add(1)
		}})
		runUntilCleanup(t, viewer)
		waitForCount(t, "frames", &receivedCount, frameCount)
		return largestSize.Load()
	}
	unlimitedSize := measureLargestFrame(0, 120) // The relay has then measured both bitrates.
	for range 3 {
		if size := measureLargestFrame(200_000, 10); size > unlimitedSize/4 {
			t.Errorf("a frame has %d bytes, expected the low rendition; the high one has up to %d", size, unlimitedSize)
		}
	}
}

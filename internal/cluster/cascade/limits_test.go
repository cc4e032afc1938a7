package cascade

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
)

func TestCacheLimitCoversStandbyHosts(t *testing.T) {
	runFleet(t, 3, []int{1}, func(t *testing.T, f *fleet) {
		const frameSize, maxFrameCount = 100_000, 10
		// The overheads of both caches, heartbeats included, are less than one more frame.
		const maxCacheSize = (maxFrameCount+1)*frameSize - 1
		first := f.regions[0][0]
		first.kill()
		f.maxCacheSize = maxCacheSize
		originNode := f.startNode(first.member, first.GetSnapshot())
		originNode.AddHost(testShow, origin.Host{OfferTime: originNode.NewOfferTime()})
		standby := originNode.AddHost(testShow, origin.Host{IsStandby: true, OfferTime: originNode.NewOfferTime()})
		var buffers []weak.Pointer[byte]
		for index := range 10 * maxFrameCount {
			data := make([]byte, frameSize)
			buffers = append(buffers, weak.Make(&data[0]))
			standby.AppendFrame(&media.Frame{Track: media.FirstVideoTrack, Keyframe: index == 0, Data: data})
		}
		time.Sleep(2 * tickInterval)
		runtime.GC()
		var retainedSize int64
		for _, buffer := range buffers {
			if buffer.Value() != nil {
				retainedSize += frameSize
			}
		}
		cacheSize := originNode.GetCacheSize()
		if retainedSize != maxFrameCount*frameSize || cacheSize < retainedSize || cacheSize > maxCacheSize {
			t.Errorf("%d bytes are retained and %d are counted, expected %d",
				retainedSize, cacheSize, maxFrameCount*frameSize)
		}
	})
}

package cascade

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/liverelay/liverelay/internal/media"
)

func TestCacheLimitCoversStandbyHosts(t *testing.T) {
	runFleet(t, 3, []int{1}, func(t *testing.T, f *fleet) {
		const frameSize, maxFrameCount = 1000, 10
		origin := f.regions[0][0]
		origin.mutex.Lock()
		origin.options.MaxCacheSize = maxFrameCount * frameSize
		origin.mutex.Unlock()
		origin.Publish(testShow, false, time.Now())
		standby := origin.Publish(testShow, true, time.Now())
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
		if cacheSize := origin.GetCacheSize(); retainedSize != maxFrameCount*frameSize || cacheSize != retainedSize {
			t.Errorf("%d bytes are retained and %d are counted, expected %d", retainedSize, cacheSize, maxFrameCount*frameSize)
		}
	})
}

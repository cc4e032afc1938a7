package cascade

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
)

func TestGenerationStartsWithAllFramesOfANewPublisher(t *testing.T) {
	for name, tracks := range map[string][]media.Track{
		"audio before the first keyframe is complete": {media.AudioTrack},
		"several keyframes":                           {media.AudioTrack, media.FirstVideoTrack},
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 3, []int{1}, func(t *testing.T, f *fleet) {
				const frameCount = 20
				relay := f.regions[0][0]
				publication := relay.AddHost(testShow, origin.Host{OfferTime: relay.NewOfferTime()})
				for index := range frameCount {
					for _, track := range tracks {
						captureTime := time.Now().Add(time.Duration(index-frameCount) * frameInterval)
						publication.AppendFrame(&media.Frame{Track: track, Keyframe: true, CaptureTime: captureTime.UnixMicro()})
					}
				}
				checkState(t, "before a voter's answer", publication, origin.StateLoading)
				time.Sleep(tickInterval)
				if count := len(relay.FindStream(testShow).ListFrames()); count != frameCount*len(tracks) {
					t.Errorf("the show has %d frames, expected %d", count, frameCount*len(tracks))
				}
			})
		})
	}
}

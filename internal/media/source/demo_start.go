package source

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// NewDemoLayers returns the demo clip and its start rendition as simulcast layers. The caller must restart and read them in
// this order, from one goroutine.
func NewDemoLayers() []Source {
	top := NewDemo()
	return []Source{top, &demoStartRendition{top: top, video: loadDemoStartVideo()}}
}

// demoStartRendition follows the clock of top, so that both show the same picture at the same capture time.
type demoStartRendition struct {
	top        *Demo
	video      clipVideo
	startTime  time.Time
	videoIndex int
}

// Restart skips to the first keyframe from now on, which is at now if top has just restarted.
func (d *demoStartRendition) Restart(now time.Time) {
	d.startTime = d.top.startTime
	d.videoIndex = d.video.findKeyframe(int(now.Sub(d.startTime).Seconds() * demoFrameRate))
}

func (d *demoStartRendition) ReadFrame(now time.Time) (frame *media.Frame, captureTime time.Time) {
	if !d.startTime.Equal(d.top.startTime) {
		d.Restart(now)
	}
	if captureTime = d.startTime.Add(getVideoOffset(d.videoIndex)); !captureTime.After(now) {
		frame = d.video.buildFrame(d.videoIndex, captureTime)
		d.videoIndex++
	}
	return frame, captureTime
}

func (*demoStartRendition) RequestKeyframe() {}

func (*demoStartRendition) HasAudio() bool { return false }

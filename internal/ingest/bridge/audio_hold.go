package bridge

import (
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// Video is slow if its last two frame intervals are at least minSlowInterval. One long interval is a pause.
	minSlowInterval = 400 * time.Millisecond
	// maxAudioLead is well below media.MaxTrackDelay, beyond which viewers distrust the timestamps.
	maxAudioLead = 500 * time.Millisecond
	// maxAudioHold is below the silence after which a standby takes over. Video that needs more gets no hold.
	maxAudioHold = 2750 * time.Millisecond
	// holdFrameCount is the number of video frames that gives two intervals.
	holdFrameCount = 3
)

// audioHold delays the audio by the frames of slow video that ffmpeg holds. Each increase of the delay is a gap in the
// sound, so only video that has been slow from its start gets one. It is safe for concurrent use.
type audioHold struct {
	emitFrame func(media.Track, encodedFrame)

	mutex   sync.Mutex
	pending []encodedFrame
	// audioTime and videoTime are those of the latest frames. interval and lead belong to that video frame.
	audioTime, videoTime, interval, lead time.Duration
	duration                             time.Duration
	videoFrameCount                      int
	hasBeenFast                          bool
}

func (h *audioHold) addFrame(track media.Track, frame encodedFrame) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if track.IsVideo() {
		h.emitFrame(track, frame)
		if frame.renditionIndex == 0 {
			h.updateDuration(frame.pts)
		}
	} else {
		h.pending, h.audioTime = append(h.pending, frame), frame.pts
	}
	h.releaseFrames(max(h.audioTime-h.duration, h.videoTime+maxAudioLead))
}

func (h *audioHold) updateDuration(videoTime time.Duration) {
	interval, lead := videoTime-h.videoTime, h.audioTime-videoTime
	h.videoFrameCount++
	switch {
	case h.videoFrameCount < holdFrameCount || h.hasBeenFast:
	case max(interval, h.interval) < minSlowInterval:
		h.duration, h.hasBeenFast = 0, true
	case min(interval, h.interval) >= minSlowInterval && max(lead, h.lead)-maxAudioLead <= maxAudioHold:
		// The duration never falls here, because ffmpeg returns its frames early when its process is replaced.
		h.duration = max(h.duration, min(lead, h.lead)-maxAudioLead)
	}
	h.videoTime, h.interval, h.lead = videoTime, interval, lead
}

// releaseFrames requires the mutex.
func (h *audioHold) releaseFrames(endTime time.Duration) {
	for len(h.pending) > 0 && h.pending[0].pts <= endTime {
		h.emitFrame(media.AudioTrack, h.pending[0])
		h.pending = h.pending[1:]
	}
}

func (h *audioHold) flushFrames() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.releaseFrames(h.audioTime)
}

package bridge

import (
	"sync"
	"time"
)

// pipelineFrameCount exceeds the frames that ffmpeg's demuxer, parser, decoder and encoder hold until more follow.
const pipelineFrameCount = 16

type pendingFrame struct{ dts, dueTime time.Duration }

// backlog lists the video frames that ffmpeg has not yet returned. It is safe for concurrent use.
type backlog struct {
	mutex  sync.Mutex
	frames []pendingFrame
}

func (b *backlog) addFrame(dts, dueTime time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.frames) < inputQueueLength {
		b.frames = append(b.frames, pendingFrame{dts, dueTime})
	}
}

func (b *backlog) removeFrames(outputTime time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for len(b.frames) > 0 && b.frames[0].dts <= outputTime {
		b.frames = b.frames[1:]
	}
}

// measureDelay returns how long ffmpeg has had all the input for its next frame. A pause of the host adds nothing.
func (b *backlog) measureDelay(now time.Duration) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.frames) <= pipelineFrameCount {
		return 0
	}
	return now - b.frames[pipelineFrameCount].dueTime
}

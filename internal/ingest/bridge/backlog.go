package bridge

import (
	"sync"
	"time"
)

// pipelineFrameCount exceeds the frames that ffmpeg's demuxer, parser, decoder and encoder hold until more follow.
const pipelineFrameCount = 16

// minBurstDuration exceeds a network's jitter.
const minBurstDuration = 300 * time.Millisecond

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

// hasBurst reports whether the frames came faster than real time, as they do after a stall of the host's network.
func (b *backlog) hasBurst() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.frames) == 0 {
		return false
	}
	first, last := b.frames[0], b.frames[len(b.frames)-1]
	return (last.dts-first.dts)-(last.dueTime-first.dueTime) > minBurstDuration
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

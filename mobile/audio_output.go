package mobile

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/media/audio"
)

const (
	// writeSampleCount is 10 ms.
	writeSampleCount = SampleRate / 100
	// speakerRetryInterval limits the attempts while the device is unavailable, as during a call.
	speakerRetryInterval = 250 * time.Millisecond
)

// Speaker is the platform's audio device, with the format of Player.ReadAudio. Calls come one at a time. Close
// follows each Open, also a failed one. After an error, the Presenter closes the device and opens it again.
type Speaker interface {
	Open() error
	// Write blocks until the device's buffer has taken all of pcm.
	Write(pcm []byte) error
	// GetPosition returns the device's latest timestamp, or null if it has none yet.
	GetPosition() (*SpeakerPosition, error)
	Close()
}

// SpeakerPosition says that the sample with SampleIndex, counted per channel since Open, was heard AgeMicros ago.
type SpeakerPosition struct{ SampleIndex, AgeMicros int64 }

// audioOutput feeds a Speaker, and derives from its position the latency that the picture follows.
type audioOutput struct {
	speaker     Speaker
	read        func(pcm []int16, outputLatency time.Duration)
	reportError func(error)
	isEnabled   atomic.Bool
	wakeSignal  chan struct{}
}

func newAudioOutput(speaker Speaker, read func([]int16, time.Duration), reportError func(error)) *audioOutput {
	return &audioOutput{speaker: speaker, read: read, reportError: reportError, wakeSignal: make(chan struct{}, 1)}
}

func (o *audioOutput) setEnabled(isEnabled bool) {
	o.isEnabled.Store(isEnabled)
	sendSignal(o.wakeSignal)
}

func (o *audioOutput) run(ctx context.Context) {
	for ctx.Err() == nil {
		var retrySignal <-chan time.Time
		if o.isEnabled.Load() {
			if err := o.playWhileEnabled(); err != nil {
				o.reportError(err)
				retrySignal = time.After(speakerRetryInterval)
			}
		}
		select {
		case <-ctx.Done():
		case <-o.wakeSignal:
		case <-retrySignal:
		}
	}
}

func (o *audioOutput) playWhileEnabled() error {
	defer o.speaker.Close()
	if err := o.speaker.Open(); err != nil {
		return err
	}
	for writtenCount := int64(0); o.isEnabled.Load(); writtenCount += int64(writeSampleCount) {
		position, err := o.speaker.GetPosition()
		if err != nil {
			return err
		}
		if position == nil {
			position = &SpeakerPosition{}
		}
		// Android's positions wrap at 32 bits.
		queuedCount := int32(writtenCount - position.SampleIndex)
		latencyMicros := audio.SampleDuration(int(queuedCount)).Microseconds() - position.AgeMicros
		if err := o.speaker.Write(readAudio(o.read, writeSampleCount, max(latencyMicros, 0))); err != nil {
			return err
		}
	}
	return nil
}

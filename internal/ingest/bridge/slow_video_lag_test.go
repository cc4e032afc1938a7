package bridge

import (
	"cmp"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// slowMinute is a minute of continuous audio. Its video has one frame per interval from startTime until 50 s, and 25 a
// second otherwise.
type slowMinute struct {
	startTime, interval time.Duration
	codecArguments      string
	// maxAudioLead bounds the audio that may enter after a slide's time, before that slide leaves. 0 is no bound.
	maxAudioLead time.Duration
}

// maxAudioLag is what ffmpeg holds beside any video: an AAC frame in its parser, and a part of an Opus packet.
const maxAudioLag = 45 * time.Millisecond

// checkLags runs the shows concurrently, because each takes most of its duration.
func checkLags(t *testing.T, options transcodeOptions, shows ...slowMinute) {
	var runs sync.WaitGroup
	for _, show := range shows {
		runs.Go(func() {
			if err := show.checkLag(t, options); err != nil {
				t.Errorf("interval %v from %v with %s: %v", show.interval, show.startTime, show.codecArguments, err)
			}
		})
	}
	runs.Wait()
}

// checkLag stops the input in each step until the output that is due has left. So its bounds are in media time, and do
// not depend on the machine's speed.
func (m slowMinute) checkLag(t *testing.T, options transcodeOptions) error {
	// The first stop comes once the input is so far ahead of real time that a slow start of ffmpeg makes no packet stale.
	const firstStopTime, step, slowEndTime = maxLead, 200 * time.Millisecond, 50 * time.Second
	arguments := fmt.Sprintf("-f lavfi -i color=s=64x64:r=25:d=60,select='lt(t,%f)+gte(t,%f)+not(mod(n,%.0f))' "+
		"-f lavfi -i sine=d=60:r=48000 -fps_mode passthrough -c:a aac -aac_coder fast %s "+
		"-pes_payload_size 0 -max_interleave_delta 0 -f mpegts -",
		m.startTime.Seconds(), slowEndTime.Seconds(), 25*m.interval.Seconds(), m.codecArguments)
	clip, err := exec.Command(options.ffmpegPath, strings.Fields(arguments)...).Output()
	if err != nil {
		return err
	}
	var audioTime, videoTime atomic.Int64 // Of the latest output, since the first audio packet.
	var firstDTS time.Duration
	stopTime := firstStopTime
	_, err = transcodeWithProgress(t, options, func(onPacket func(packet) error) error {
		return writeAtOnce(clip)(func(next packet) error {
			if err := onPacket(next); err != nil || next.stream.isVideo {
				return err
			}
			firstDTS = cmp.Or(firstDTS, next.dts)
			inputTime := next.dts - firstDTS
			if inputTime < stopTime {
				return nil
			}
			stopTime += step
			if !waitForOutput(&audioTime, inputTime-maxAudioLag) {
				return fmt.Errorf("at %v, the audio has a gap from %v", inputTime, time.Duration(audioTime.Load()))
			}
			slideTime := min(stopTime-m.maxAudioLead, slowEndTime).Truncate(m.interval)
			if m.maxAudioLead > 0 && !waitForOutput(&videoTime, slideTime) {
				return fmt.Errorf("the audio leads the picture of %v by over %v", slideTime, m.maxAudioLead)
			}
			return nil
		})
	}, func(show transcodedShow) {
		lastRendition := show.video[len(options.renditions)-1]
		for latest, frames := range map[*atomic.Int64][]*media.Frame{&audioTime: show.audio, &videoTime: lastRendition} {
			if len(frames) > 0 && len(show.audio) > 0 {
				latest.Store(int64(frames[len(frames)-1].CaptureOffset() - show.audio[0].CaptureOffset()))
			}
		}
	})
	return err
}

// waitForOutput returns false if latest does not reach expected within 10 s.
func waitForOutput(latest *atomic.Int64, expected time.Duration) bool {
	for startTime := time.Now(); time.Duration(latest.Load()) < expected; time.Sleep(pollInterval) {
		if time.Since(startTime) > 10*time.Second {
			return false
		}
	}
	return true
}

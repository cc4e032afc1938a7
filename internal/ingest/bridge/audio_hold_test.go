package bridge

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// simulateSlowVideo runs a minute of continuous audio. The video has one frame per interval from startTime until
// 50 s, and 25 a second otherwise. It returns the audio's longest gap, and its lead at the last slow frame.
func simulateSlowVideo(startTime, interval time.Duration) (longestGap, lead time.Duration) {
	const endTime = 50 * time.Second
	var now, audioTime, audioEmitTime time.Duration
	hold := audioHold{emitFrame: func(track media.Track, frame encodedFrame) {
		if !track.IsVideo() {
			longestGap, audioTime, audioEmitTime = max(longestGap, now-audioEmitTime), frame.pts, now
		} else if now < endTime {
			lead = audioTime - frame.pts
		}
	}}
	var videoTimes []time.Duration
	for ; now < time.Minute; now += source.AudioPacketDuration {
		hold.addFrame(media.AudioTrack, encodedFrame{pts: now})
		if now%interval != 0 && (now%(40*time.Millisecond) != 0 || now >= startTime && now < endTime) {
			continue
		}
		if videoTimes = append(videoTimes, now); len(videoTimes) > 2 { // ffmpeg holds two frames.
			hold.addFrame(media.FirstVideoTrack, encodedFrame{pts: videoTimes[len(videoTimes)-3]})
		}
	}
	return longestGap, lead
}

func TestSlowVideoDoesNotInterruptTheSound(t *testing.T) {
	for _, test := range []struct{ startTime, interval time.Duration }{
		{8 * time.Second, time.Second}, {8 * time.Second, 4 * time.Second}, {0, 4 * time.Second},
	} {
		if gap, _ := simulateSlowVideo(test.startTime, test.interval); gap > source.AudioPacketDuration {
			t.Errorf("interval %v from %v: the audio has a gap of %v, expected none", test.interval, test.startTime, gap)
		}
	}
}

func TestVideoThatBecomesSlowStaysInSync(t *testing.T) {
	var violation error
	if _, lead := simulateSlowVideo(8*time.Second, time.Second); lead > media.MaxTrackDelay {
		violation = fmt.Errorf("the audio leads by %v, expected at most %v", lead, media.MaxTrackDelay)
	}
	testtool.ExpectFailure(t, "the picture lags the sound when video through ingest becomes slow", violation)
}

func TestAudioHoldOutlastsEarlyFramesAtTheStart(t *testing.T) {
	hold := audioHold{emitFrame: func(media.Track, encodedFrame) {}}
	for index, leadSeconds := range []int{2, 1, 0, 2, 2, 0, 2} {
		pts := time.Duration(index) * time.Second
		hold.audioTime = pts + time.Duration(leadSeconds)*time.Second
		hold.addFrame(media.FirstVideoTrack, encodedFrame{pts: pts})
	}
	if expected := 2*time.Second - maxAudioLead; hold.duration != expected {
		t.Errorf("duration = %v, expected %v", hold.duration, expected)
	}
}

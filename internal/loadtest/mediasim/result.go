package mediasim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/receiver"
	"github.com/liverelay/liverelay/internal/native/sender"
)

const (
	freezeThreshold = 200 * time.Millisecond
	// SettleTime is the time after a join from which a viewer counts as steady.
	SettleTime = 5 * time.Second
)

// Render is one frame that was seen or heard. Its times are show times.
type Render struct {
	chunk.FrameID
	Time, CaptureTime time.Duration
	// ArrivalTime is when a video frame was complete.
	ArrivalTime time.Duration
}

// Cost counts what a viewer costs its relay.
type Cost struct {
	ByteCount, PacketCount, FeedbackCount int
	// SendCount counts GSO sends, and WakeCount the polls that only a timer caused.
	SendCount, WakeCount int
}

// Result is the record of a trial.
type Result struct {
	Trial
	// Err reports a corrupt, undecodable or reordered frame, an exceeded budget or a busy loop.
	Err           error
	AdmissionTime time.Duration
	Video, Audio  []Render
	Experience    experience.Result
	// StartCost covers the first SettleTime, and SteadyCost the rest.
	StartCost, SteadyCost Cost
	// OverflowCount counts the packets that the link's buffer dropped, and SilenceCount the silence timeouts.
	OverflowCount, SilenceCount int
	// Sender belongs to the last relay.
	Sender   sender.Statistics
	Receiver receiver.Statistics

	lastPositions [media.TrackCount]media.Position
	// The latest frames that were decoded.
	lastVideo, lastAudio Render
}

func (r *Result) getCost(now time.Duration) *Cost {
	if now < r.JoinTime+SettleTime {
		return &r.StartCost
	}
	return &r.SteadyCost
}

// recordFrame verifies a frame that is decoded.
func (r *Result) recordFrame(now time.Duration, frame *media.Frame, isPresented bool) Render {
	render := Render{
		FrameID: chunk.FrameID{Track: frame.Track, Position: frame.Position},
		Time:    now, CaptureTime: getOffset(time.UnixMicro(frame.CaptureTime)),
		ArrivalTime: getOffset(frame.ArrivalTime),
	}
	render.CaptureTime -= r.Show.timestampErrors[render.FrameID]
	renders, last := &r.Audio, &r.lastAudio
	if frame.Track.IsVideo() {
		renders, last = &r.Video, &r.lastVideo
	}
	previous := Render{FrameID: chunk.FrameID{Track: frame.Track, Position: r.lastPositions[frame.Track]}}
	if last.Position != 0 {
		previous = *last
	}
	switch source := r.Show.frames[render.FrameID]; {
	case source == nil || !bytes.Equal(frame.Data, source.Data) || frame.CaptureTime != source.CaptureTime ||
		frame.Generation != source.Generation || frame.Keyframe != source.Keyframe:
		r.Err = fmt.Errorf("frame %+v differs from the source", render)
	case frame.Position <= r.lastPositions[frame.Track] || render.CaptureTime < previous.CaptureTime:
		r.Err = fmt.Errorf("frame %+v is out of order after %+v", render, previous)
	case !frame.Keyframe && (previous.Track != frame.Track || previous.Position != frame.Position-1):
		r.Err = fmt.Errorf("frame %+v is not decodable after %+v", render, previous)
	}
	*last = render
	r.lastPositions[frame.Track] = frame.Position
	if isPresented {
		*renders = append(*renders, render)
	}
	return render
}

// GetFirstFrameTime returns the time from the join to the first video frame, or Never.
func (r *Result) GetFirstFrameTime() time.Duration {
	if len(r.Video) == 0 {
		return Never
	}
	return r.Video[0].Time - r.JoinTime
}

// getGap returns the time from renders[index] to the next frame or the end of the trial.
func (r *Result) getGap(renders []Render, index int) time.Duration {
	if index+1 == len(renders) {
		return r.EndTime - renders[index].Time
	}
	return renders[index+1].Time - renders[index].Time
}

// GetFreezePercent is GetGapPercent for gaps over 200 ms.
func (r *Result) GetFreezePercent(renders []Render) float64 {
	return r.GetGapPercent(renders, freezeThreshold)
}

// GetGapPercent returns the share of the time since the first of renders that is in gaps over threshold.
func (r *Result) GetGapPercent(renders []Render, threshold time.Duration) float64 {
	if len(renders) == 0 {
		return 100
	}
	var total time.Duration
	for index := range renders {
		if gap := r.getGap(renders, index); gap > threshold {
			total += gap
		}
	}
	return 100 * float64(total) / float64(r.EndTime-renders[0].Time)
}

// findSmoothTime returns when the first video frame at or after firstIndex that is followed by duration
// without a freeze was rendered. The frame must not have been captured before minCaptureTime.
func (r *Result) findSmoothTime(firstIndex int, duration, minCaptureTime time.Duration) time.Duration {
	start := Never
	for index := firstIndex; index < len(r.Video); index++ {
		render := r.Video[index]
		if start == Never && render.CaptureTime >= minCaptureTime {
			start = render.Time
		}
		if render.Time-start >= duration {
			return start
		}
		if r.getGap(r.Video, index) > freezeThreshold {
			start = Never
		}
	}
	return Never
}

// GetSmoothStartTime returns the time from the join to the first 2 s without a freeze.
func (r *Result) GetSmoothStartTime() time.Duration {
	return min(r.findSmoothTime(0, 2*time.Second, 0), r.EndTime) - r.JoinTime
}

// GetRecoveryTime returns the time from moment to the first 1 s without a freeze that starts with a frame
// captured at most 2 s before moment. It is 0 if no freeze touches the second after moment.
func (r *Result) GetRecoveryTime(moment time.Duration) time.Duration {
	for index, render := range r.Video {
		if gap := r.getGap(r.Video, index); gap > freezeThreshold && render.Time+gap > moment && render.Time < moment+time.Second {
			return min(r.findSmoothTime(index+1, time.Second, moment-2*time.Second), r.EndTime) - moment
		}
	}
	return 0
}

// ListLiveDelays returns the time from capture to render, sampled each second from start.
func (r *Result) ListLiveDelays(start time.Duration) (delays []time.Duration) {
	for _, render := range r.Video {
		if render.Time >= start {
			delays, start = append(delays, render.Time-render.CaptureTime), start+time.Second
		}
	}
	return delays
}

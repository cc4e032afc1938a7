package mediasim

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
)

const auctionDelay = 400 * time.Millisecond

var (
	fastLink  = link.Parameters{RTT: 25 * time.Millisecond, Jitter: 5 * time.Millisecond, LossPercent: 0.5, DownKbps: 30_000}
	lossyLink = link.Parameters{RTT: 110 * time.Millisecond, Jitter: 20 * time.Millisecond, LossPercent: 3, DownKbps: 5000}
)

// newAuctionTrial has a show with three renditions that reaches the relay upstreamDelay after its capture.
func newAuctionTrial(parameters link.Parameters, upstreamDelay time.Duration) Trial {
	show := NewShow(Generation{End: time.Minute, GOPs: []time.Duration{time.Second}, Audio: true, Renditions: []Rendition{
		{Kbps: 2000, KeyframeBytes: 60_000}, {Kbps: 800, KeyframeBytes: 24_000}, {Kbps: 250, KeyframeBytes: 8000, GOP: time.Second / 2},
	}})
	return Trial{
		Seed: 1, Show: show.WithUpstreamDelay(func(*media.Frame, time.Duration) time.Duration { return upstreamDelay }),
		Link: parameters, JoinTime: 5100 * time.Millisecond, EndTime: 50 * time.Second, WakeInterval: 16 * time.Millisecond,
		GetPresentationDelay: func(time.Duration) time.Duration { return auctionDelay },
	}
}

// requireDelay checks every frame that appears from start to end.
func requireDelay(t *testing.T, result *Result, start, end, lowest, highest time.Duration) {
	t.Helper()
	frameCount := 0
	for _, render := range result.Video {
		if delay := render.Time - render.CaptureTime; start <= render.Time && render.Time < end {
			if frameCount++; delay < lowest || delay > highest {
				t.Fatalf("the frame at %v has a delay of %v, expected %v to %v", render.Time, delay, lowest, highest)
			}
		}
	}
	if expected := int((end - start) / frameInterval * 9 / 10); result.Err != nil || frameCount < expected {
		t.Fatalf("%d frames from %v to %v and error %v, expected at least %d and none", frameCount, start, end, result.Err, expected)
	}
}

func TestViewersMeetTheDeadlineWhateverTheirPath(t *testing.T) {
	for _, parameters := range []link.Parameters{fastLink, lossyLink} {
		for _, upstreamDelay := range []time.Duration{0, 90 * time.Millisecond} {
			for _, usesOnFrame := range []bool{false, true} {
				trial := newAuctionTrial(parameters, upstreamDelay)
				trial.UsesOnFrame = usesOnFrame
				result := RunTrial(trial)
				requireDelay(t, result, 10*time.Second, trial.EndTime, auctionDelay-50*time.Millisecond, auctionDelay+90*time.Millisecond)
				if first := result.Video[0]; first.Time-first.CaptureTime < auctionDelay-usualTransitError {
					t.Errorf("the first frame has a delay of %v, which is ahead of the deadline", first.Time-first.CaptureTime)
				}
			}
		}
	}
}

// usualTransitError is how much sooner than usual a frame reaches a viewer beside the origin.
const usualTransitError = 150 * time.Millisecond

func TestOnlyALossyLinkPaysForProtection(t *testing.T) {
	fast, lossy := RunTrial(newAuctionTrial(fastLink, 0)), RunTrial(newAuctionTrial(lossyLink, 50*time.Millisecond))
	if count := fast.Sender.ParityPacketCount; count > fast.Sender.PacketCount/100 || fast.Sender.VideoTrack != media.FirstVideoTrack {
		t.Errorf("the fast link has %+v, expected under 1%% of parity and the top rendition", fast.Sender)
	}
	var totals experience.Totals
	totals.AddResult(&lossy.Experience, experience.Interval{Start: 10 * time.Second, End: lossy.EndTime}, nil)
	if totals.Impaired > time.Second || lossy.Sender.ParityPacketCount == 0 {
		t.Errorf("the lossy link has %v impaired and %+v, expected at most 1s, and parity", totals.Impaired, lossy.Sender)
	}
}

func TestViewerFollowsEachChangeOfTheDelay(t *testing.T) {
	const step = 11 * time.Second
	settings := []time.Duration{0, auctionDelay, 2 * time.Second, 300 * time.Millisecond, 0}
	trial := newAuctionTrial(fastLink, 40*time.Millisecond)
	trial.JoinTime, trial.EndTime = 2*time.Second, 59*time.Second
	trial.GetPresentationDelay = func(now time.Duration) time.Duration { return settings[min(int(now/step), len(settings)-1)] }
	result := RunTrial(trial)
	for index, delay := range settings[1:4] {
		start := time.Duration(index+1) * step
		requireDelay(t, result, start+3*time.Second, start+step, delay-20*time.Millisecond, delay+20*time.Millisecond)
	}
	requireDelay(t, result, 56*time.Second, trial.EndTime, 800*time.Millisecond, 900*time.Millisecond)
}

func TestViewerReturnsToTheDeadlineAfterAnOutage(t *testing.T) {
	for _, gap := range []time.Duration{300 * time.Millisecond, time.Second, 5 * time.Second} {
		trial := newAuctionTrial(fastLink, 40*time.Millisecond)
		trial.Fault = Fault{Time: 20 * time.Second, Gap: gap}
		requireDelay(t, RunTrial(trial), 24*time.Second+gap, trial.EndTime, auctionDelay-20*time.Millisecond, auctionDelay+20*time.Millisecond)
	}
}

func TestViewerTrailsADeadlineThatItsFramesCannotMeet(t *testing.T) {
	const upstreamDelay = 700 * time.Millisecond
	result := RunTrial(newAuctionTrial(fastLink, upstreamDelay))
	requireDelay(t, result, 15*time.Second, result.EndTime, upstreamDelay, upstreamDelay+300*time.Millisecond)
	last := result.Video[len(result.Video)-1]
	if reported := result.Receiver.Delay; (reported - (last.Time - last.CaptureTime)).Abs() > 15*time.Millisecond {
		t.Errorf("the viewer reports a delay of %v, expected %v", reported, last.Time-last.CaptureTime)
	}
}

func TestCaptureTimesFromTheFutureDelayNoFrameBeyondTheSetting(t *testing.T) {
	const upstreamDelay = -3 * time.Second
	result := RunTrial(newAuctionTrial(fastLink, upstreamDelay))
	requireDelay(t, result, 10*time.Second, result.EndTime, upstreamDelay, upstreamDelay+auctionDelay+50*time.Millisecond)
}

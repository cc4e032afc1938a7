package host

import (
	"math"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

type packetCounter struct{ count int }

func (c *packetCounter) WriteRTP(transport.RTPHeader, []byte) transport.PacketIndex {
	c.count++
	return transport.PacketIndex(c.count)
}
func (*packetCounter) WriteRTCP([]byte)  {}
func (*packetCounter) GetBudget() int    { return math.MaxInt }
func (*packetCounter) IsValidated() bool { return true }

// publishFrames runs a 2 Mbit/s host from the start of the warm-up to duration, and returns its packet count.
func publishFrames(t *testing.T, encoder scenario.Encoder, duration time.Duration) (*Host, int) {
	encoder.Kbps, encoder.FPS, encoder.PacketBytes = scenario.Range{2000, 2000}, 30, 1200
	encoder.GOPS, encoder.KeyframeKB = scenario.Range{2, 2}, scenario.Range{50, 70}
	startTime := time.Unix(1_000_000, 0)
	h := &Host{options: Options{Show: "show", Encoder: &encoder, Random: scenario.NewRandom(1, 1), SharedClock: record.SharedClock{StartTime: startTime}, EndTime: startTime.Add(duration)}}
	now := startTime.Add(-scenario.Scale{}.WarmUp())
	if err := h.createSources(h.drawLayers(now), now); err != nil {
		t.Fatal(err)
	}
	frames, stream, counter := h.publisher.Sources[0], media.NewStream(), &packetCounter{}
	sender := rtpmedia.NewHostSender(now, signaling.NewOfferParameters(), stream, rtpmedia.HostOptions{MaxPacketSize: encoder.PacketBytes})
	frames.Restart(now)
	for position := media.Position(1); now.Before(h.options.EndTime); now = now.Add(time.Millisecond) {
		if frame, _ := frames.ReadFrame(now); frame != nil {
			frame.Generation, frame.Position, position = 1, position, position+1
			stream.Append(frame)
		}
		sender.Poll(now, counter)
	}
	return h, counter.count
}

func TestSequenceNumberIsNearFirstRTPSeqAtTimeZero(t *testing.T) {
	const expected, maxDifference = 65000, 100 // Half a second of packets.
	h, packetCount := publishFrames(t, scenario.Encoder{FirstRTPSeq: new(uint16(expected))}, 0)
	sequenceNumber := int(*h.publisher.FirstSequenceNumber + uint16(packetCount))
	if max(sequenceNumber-expected, expected-sequenceNumber) > maxDifference {
		t.Errorf("sequence number = %d, expected %d within %d", sequenceNumber, expected, maxDifference)
	}
}

func TestSurgesRaiseTheRecordedBitrate(t *testing.T) {
	const seconds = 200
	// Events of 100 ms at 5 a second cover 1 - e^-0.5 of the time.
	for perMinute, expected := range map[float64]float64{0: 2000, 300: 2000 * (2 - math.Exp(-0.5))} {
		surge := scenario.Events{PerMin: perMinute, Ms: scenario.Range{100, 100}, Factor: scenario.Range{2, 2}}
		h, _ := publishFrames(t, scenario.Encoder{Surge: surge}, seconds*time.Second)
		if kbps := float64(h.GetRecord().FrameBytes) * 8 / 1000 / seconds; math.Abs(kbps/expected-1) > 0.04 {
			t.Errorf("per_min = %v: %v kbit/s, expected %v", perMinute, kbps, expected)
		}
	}
}

func TestFastClockCapturesEarlyAndLabelsTheTrueTime(t *testing.T) {
	start := time.Unix(1_000_000, 0)
	encoder := scenario.Encoder{
		Kbps: scenario.Range{800, 800}, FPS: 10, GOPS: scenario.Range{2, 2},
		Renditions: []scenario.Rendition{{Kbps: scenario.Range{200, 200}, GOPS: scenario.Range{0.5, 0.5}}},
	}
	h := &Host{options: Options{Show: "show", Encoder: &encoder, Random: scenario.NewRandom(1, 1)}, clock: mediaClock{start, 0.01}}
	h.options.StartTime = start
	if err := h.createSources(h.drawLayers(start), start); err != nil {
		t.Fatal(err)
	}
	end := start.Add(100*time.Second + time.Millisecond)
	for index, expectedKeyframeCount := range []int{51, 203} {
		frames, keyframeCount := h.publisher.Sources[index], 0
		frames.Restart(start)
		var label source.FrameInfo
		for {
			frame, _ := frames.ReadFrame(h.clock.convertFromTrueTime(end))
			if frame == nil {
				break
			}
			if label, _ = source.VerifyFrame(frame.Data); label.Keyframe {
				keyframeCount++
			}
		}
		if label.FrameNumber != 1010 || end.Sub(label.CaptureTime).Abs() > 2*time.Millisecond || keyframeCount != expectedKeyframeCount {
			t.Errorf("rendition %d: last label = %+v after %d keyframes, expected frame 1010 at %v after %d",
				index, label, keyframeCount, end, expectedKeyframeCount)
		}
	}
}

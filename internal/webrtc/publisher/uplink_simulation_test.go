package publisher

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/phoneencoder"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

const millisecond = time.Millisecond

var (
	threeLayers = []BitrateRange{{100_000, 250_000}, {400_000, 800_000}, {1_000_000, 2_000_000}}
	oneLayer    = []BitrateRange{{100_000, 2_500_000}}
)

// uplinks are the scenarios' links. The media takes the downlink, because only that has a rate walk.
var uplinks = map[string]link.Parameters{
	"wifi":      {RTT: 25 * millisecond, Jitter: 5 * millisecond, LossPercent: 0.5, DownKbps: 5000, BufferBytes: 200_000},
	"cell_good": {RTT: 55 * millisecond, Jitter: 10 * millisecond, LossPercent: 1, DownKbps: 3000, BufferBytes: 400_000},
	"cell_weak": {RTT: 110 * millisecond, Jitter: 20 * millisecond, LossPercent: 3, DownKbps: 1000, BufferBytes: 48_000},
	"cell_edge": {
		RTT: 200 * millisecond, Jitter: 30 * millisecond, LossPercent: 5, DownKbps: 500, BufferBytes: 300_000,
		Burst: link.Events{PerMinute: 4, MinDuration: 20 * millisecond, MaxDuration: 150 * millisecond},
	},
	"lte_city": {
		RTT: 55 * millisecond, Jitter: 10 * millisecond, LossPercent: 0.5, LossBurstPackets: 4, DownKbps: 3000, BufferBytes: 400_000,
		RateWalk: link.RateWalk{Sigma: 0.55, Correlation: 0.66},
		Stall:    link.Events{PerMinute: 4, MinDuration: 100 * millisecond, MaxDuration: 400 * millisecond},
	},
	"lte_driving": {
		RTT: 85 * millisecond, Jitter: 20 * millisecond, LossPercent: 1, LossBurstPackets: 5, DownKbps: 1000, BufferBytes: 400_000,
		RateWalk: link.RateWalk{Sigma: 0.85, Correlation: 0.73},
		Stall:    link.Events{PerMinute: 15, MinDuration: 100 * millisecond, MaxDuration: 600 * millisecond},
	},
	"policer": {RTT: 40 * millisecond, DownKbps: 1500, BufferBytes: 8000},
}

// simulatedSide is one end of the link, with SRTP but without ICE and DTLS.
type simulatedSide struct {
	endpoint  transport.Endpoint
	sender    *srtp.Sender
	receiver  *srtp.Receiver
	datagrams [][]byte
}

func (s *simulatedSide) AppendDatagram(_ udpio.Path, size int) []byte {
	s.datagrams = append(s.datagrams, make([]byte, size))
	return s.datagrams[len(s.datagrams)-1]
}

// uplinkSimulation is an encoder, a publisher's layers, a link and an origin's receiver in virtual time.
type uplinkSimulation struct {
	t       testing.TB
	now     time.Time
	encoder *phoneencoder.Encoder
	queues  []*FrameQueue
	// sides is indexed by the direction in which the side sends.
	sides [2]simulatedSide
	pipe  *link.Pipe[struct{}]
	// bottleneck, if set, precedes pipe. routeDelay is added each way.
	bottleneck *link.Bottleneck
	routeDelay time.Duration
	isBlocked  bool
	// isFirstLayerStopped omits that layer's video and the audio.
	isFirstLayerStopped bool
	// changeFrame, if set, receives each encoded frame.
	changeFrame func(layer int, frame *media.Frame)
	bitrates    []int
	pauseCount  int
	// pauseTimes is when the publisher has first paused each track, and withdrawalTimes when the origin has learned of that.
	pauseTimes, withdrawalTimes [media.TrackCount]time.Time
	tracks                      [media.TrackCount]phoneencoder.Track
}

// newUplinkSimulation fixes the encoders at their maximum unless isAdaptive.
func newUplinkSimulation(t testing.TB, ranges []BitrateRange, isAdaptive bool, uplink link.Parameters, seed uint64) *uplinkSimulation {
	s := &uplinkSimulation{t: t, now: time.Unix(1_800_000_000, 0)}
	s.encoder, s.pipe = phoneencoder.New(s.now, len(ranges), seed), link.NewPipe[struct{}](s.now, uplink, seed)
	options := Options{PacketBytes: defaultPacketBytes, SSRC: 1}
	for index, bounds := range ranges {
		s.encoder.SetBitrate(index, bounds.Max)
		s.queues = append(s.queues, NewFrameQueue(index == 0, func() { s.encoder.RequestKeyframe(index) }))
		options.Sources = append(options.Sources, s.queues[index])
	}
	if isAdaptive {
		options.RateController = NewRateController(ranges, func(bitrates []int) {
			for index, previous := range s.bitrates {
				if previous > 0 && bitrates[index] == 0 {
					s.pauseCount++
					track := media.FirstVideoTrack + media.Track(index)
					s.pauseTimes[track] = cmp.Or(s.pauseTimes[track], s.now)
				}
			}
			s.bitrates = bitrates
			for index, bitrate := range bitrates {
				s.encoder.SetBitrate(index, bitrate)
			}
		})
	}
	parameters := buildOffer(options)
	s.sides[link.Downlink].endpoint = &layerSet{options: options, parameters: parameters}
	s.sides[link.Uplink].endpoint = rtpmedia.NewHostReceiver(s.now, parameters, s)
	for index := range s.sides {
		side, keys := &s.sides[index], srtp.Keys{Profile: srtp.ProfileAES128GCM, Key: make([]byte, 16), Salt: make([]byte, 12)}
		var err error
		if side.sender, err = srtp.NewSender(keys); err == nil {
			side.receiver, err = srtp.NewReceiver(keys)
		}
		if err != nil {
			t.Fatal(err)
		}
		side.sender.Output = side
	}
	return s
}

func (s *uplinkSimulation) AppendFrame(frame *media.Frame) {
	if err := s.tracks[frame.Track].AddFrame(s.now, frame.Data, frame.Keyframe); err != nil {
		s.t.Fatal(err)
	}
}

func (*uplinkSimulation) TakeKeyframeRequest(media.Track) bool { return false }

func (s *uplinkSimulation) WithdrawRendition(track media.Track) {
	s.withdrawalTimes[track] = cmp.Or(s.withdrawalTimes[track], s.now)
}

func (s *uplinkSimulation) runFor(duration time.Duration) (startTime time.Time) {
	for startTime = s.now; s.now.Sub(startTime) < duration; s.now = s.now.Add(millisecond) {
		for packet, ok := s.pipe.Receive(s.now); ok; packet, ok = s.pipe.Receive(s.now) {
			side := &s.sides[1-packet.Direction]
			if srtp.IsRTCP(packet.Data) {
				if data, _, err := side.receiver.OpenRTCP(packet.Data); err == nil {
					side.endpoint.HandleRTCP(s.now, data)
				}
			} else if data, _, err := side.receiver.OpenRTP(packet.Data); err == nil {
				side.endpoint.HandleRTP(s.now, data)
			}
		}
		for index := range s.sides {
			side, direction := &s.sides[index], link.Direction(index)
			side.endpoint.Poll(s.now, side.sender)
			for _, datagram := range side.datagrams {
				s.pipe.SendRouted(s.now, direction, struct{}{}, datagram, link.Route{Blocked: s.isBlocked, Delay: s.routeDelay, Bottleneck: s.bottleneck})
			}
			side.datagrams = nil
		}
		s.encoder.EncodeFrames(s.now, func(layer int, frame *media.Frame) {
			if s.changeFrame != nil {
				s.changeFrame(layer, frame)
			}
			if layer > 0 || !s.isFirstLayerStopped {
				s.queues[layer].WriteFrame(frame)
			}
		})
	}
	return startTime
}

// limitRate runs the simulation behind a bottleneck of kbps, which has a large buffer.
func (s *uplinkSimulation) limitRate(kbps float64, duration time.Duration) (startTime time.Time) {
	s.bottleneck = link.NewBottleneck(s.now, kbps, 400_000)
	defer func() { s.bottleneck = nil }()
	return s.runFor(duration)
}

// uplinkScore covers the frames since one time. The video's delay and freezes are those of the first layer, for a player
// that is 800 ms behind the camera.
type uplinkScore struct {
	kbps, frozenPercent, silentPercent          float64
	videoDelayP50, videoDelayP95, audioDelayP95 time.Duration
}

func (s *uplinkSimulation) computeScore(startTime time.Time) (score uplinkScore) {
	duration := s.now.Sub(startTime).Seconds()
	for _, track := range s.tracks {
		score.kbps += track.Since(startTime).CountBits() / duration / 1000
	}
	audio, video := s.tracks[media.AudioTrack].Since(startTime), s.tracks[media.FirstVideoTrack].Since(startTime)
	score.frozenPercent = 100 * video.MeasureFreezes(800*millisecond).Seconds() / duration
	score.silentPercent = 100 * audio.MeasureFreezes(800*millisecond).Seconds() / duration
	score.videoDelayP50, score.videoDelayP95, score.audioDelayP95 = video.GetDelay(0.5), video.GetDelay(0.95), audio.GetDelay(0.95)
	return score
}

// BenchmarkUplinks reports the means of 2 minutes for each of 4 seeds.
func BenchmarkUplinks(b *testing.B) {
	const seedCount = 4
	for _, name := range slices.Sorted(maps.Keys(uplinks)) {
		for _, encoder := range []struct {
			name   string
			ranges []BitrateRange
		}{{"one", oneLayer}, {"three", threeLayers}} {
			b.Run(name+"/"+encoder.name, func(b *testing.B) {
				means := map[string]float64{}
				for seed := range uint64(seedCount) {
					s := newUplinkSimulation(b, encoder.ranges, true, uplinks[name], 1+seed)
					score := s.computeScore(s.runFor(2 * time.Minute))
					for unit, value := range map[string]float64{
						"x-pauses/min": float64(s.pauseCount) / 2, "kbps": score.kbps, "frozen-%": score.frozenPercent, "silent-%": score.silentPercent,
						"video-p50-ms": 1000 * score.videoDelayP50.Seconds(), "video-p95-ms": 1000 * score.videoDelayP95.Seconds(),
						"audio-p95-ms": 1000 * score.audioDelayP95.Seconds(),
					} {
						means[unit] += value / seedCount
					}
				}
				for unit, mean := range means {
					b.ReportMetric(mean, unit)
				}
			})
		}
	}
}

func TestTargetBitrateFillsAnUplinkWithoutAQueue(t *testing.T) {
	for _, name := range []string{"cell_good", "cell_weak", "policer"} {
		for _, ranges := range [][]BitrateRange{oneLayer, threeLayers} {
			s := newUplinkSimulation(t, ranges, true, uplinks[name], 7)
			s.runFor(10 * time.Second)
			score := s.computeScore(s.runFor(20 * time.Second))
			if score.kbps < uplinks[name].DownKbps/2 || score.audioDelayP95 > 400*millisecond || score.frozenPercent > 5 {
				t.Errorf("%s with %d layers: %+v, expected half of the link, audio within 400 ms and at most 5%% frozen", name, len(ranges), score)
			}
		}
	}
}

var fastUplink = link.Parameters{RTT: 50 * millisecond, DownKbps: 30_000, BufferBytes: 1_000_000}

func TestLayersPauseInADipAndResumeAfterIt(t *testing.T) {
	s := newUplinkSimulation(t, threeLayers, true, fastUplink, 1)
	requireBitrates := func(expected ...int) {
		t.Helper()
		if !slices.Equal(s.bitrates, expected) {
			t.Fatalf("bitrates = %v, expected %v", s.bitrates, expected)
		}
	}
	s.runFor(5 * time.Second)
	requireBitrates(250_000, 800_000, 2_000_000)
	score := s.computeScore(s.limitRate(450, 12*time.Second).Add(6 * time.Second))
	requireBitrates(250_000, 0, 0)
	if score.videoDelayP95 > 300*millisecond || score.audioDelayP95 > 200*millisecond {
		t.Errorf("in the dip: %+v, expected video within 300 ms and audio within 200 ms", score)
	}
	s.runFor(15 * time.Second)
	if delay := s.tracks[media.FirstVideoTrack+2].Since(s.runFor(time.Second)).GetDelay(1); delay > 300*millisecond {
		t.Errorf("the largest layer has a delay of %v after the dip, expected at most 300 ms", delay)
	}
	s.routeDelay = 150 * millisecond // A longer route is no queue.
	s.runFor(5 * time.Second)
	requireBitrates(250_000, 800_000, 2_000_000)
}

func TestOriginLearnsOfAPausedLayer(t *testing.T) {
	s := newUplinkSimulation(t, threeLayers, true, fastUplink, 1)
	s.runFor(5 * time.Second)
	s.limitRate(1200, 6*time.Second)
	const largest = media.FirstVideoTrack + 2
	if delay := s.withdrawalTimes[largest].Sub(s.pauseTimes[largest]); delay <= 0 || delay > 200*millisecond {
		t.Errorf("the origin has learned of the pause after %v, expected at most 200 ms", delay)
	}
	if !s.withdrawalTimes[media.FirstVideoTrack].IsZero() {
		t.Error("the first layer was withdrawn")
	}
}

func TestSoundPassesAnEncoderThatIgnoresItsTarget(t *testing.T) {
	s := newUplinkSimulation(t, []BitrateRange{{1_000_000, 1_000_000}}, true, link.Parameters{RTT: 50 * millisecond, DownKbps: 500, BufferBytes: 400_000}, 1)
	s.runFor(10 * time.Second)
	startTime := s.runFor(20 * time.Second)
	audio, video := s.tracks[media.AudioTrack].Since(startTime), s.tracks[media.FirstVideoTrack].Since(startTime)
	if len(audio) < 970 || audio.GetDelay(1) > 400*millisecond || video.GetDelay(1) > 2*time.Second {
		t.Errorf("%d audio packets came within %v, and the video within %v; expected 970 within 400 ms, and 2 s",
			len(audio), audio.GetDelay(1), video.GetDelay(1))
	}
}

func TestFixedEncoderCatchesUpAfterADip(t *testing.T) {
	s := newUplinkSimulation(t, []BitrateRange{{Max: 2_000_000}}, false, fastUplink, 1)
	s.runFor(10 * time.Second)
	s.limitRate(1000, 2*time.Second)
	video := &s.tracks[media.FirstVideoTrack]
	if startTime := s.runFor(3 * time.Second); video.Since(startTime).GetDelay(1) > 400*millisecond {
		t.Errorf("the delay after the dip is %v, expected at most 400 ms", video.Since(startTime).GetDelay(1))
	}
}

func TestLayersContinueWithoutAudioAndTheFirstLayer(t *testing.T) {
	s := newUplinkSimulation(t, threeLayers, true, fastUplink, 1)
	s.runFor(10 * time.Second)
	s.isFirstLayerStopped = true
	startTime := s.runFor(10 * time.Second)
	for _, track := range s.tracks[media.FirstVideoTrack+1:][:2] {
		if frameCount := len(track.Since(startTime)); frameCount < 290 {
			t.Errorf("%d frames of a layer have arrived in 10 s, expected at least 290", frameCount)
		}
	}
}

func TestShortOutageIsNoCongestion(t *testing.T) {
	for seed := range uint64(4) {
		s := newUplinkSimulation(t, threeLayers, true, uplinks["cell_good"], seed)
		s.runFor(10*time.Second + time.Duration(seed)*500*millisecond)
		s.isBlocked = true
		startTime := s.runFor(350 * millisecond)
		s.isBlocked = false
		for range 6 {
			if s.runFor(time.Second); s.bitrates[2] == 0 {
				t.Errorf("seed %d: bitrates = %v, expected all layers", seed, s.bitrates)
			}
		}
		if duration := s.tracks[media.FirstVideoTrack].Since(startTime.Add(-time.Second)).MeasureFreezes(800 * millisecond); duration > 0 {
			t.Errorf("seed %d: the first layer lacks %v, expected each frame within 800 ms", seed, duration)
		}
	}
}

// The estimate must not grow untested while the larger layers are paused, or their return floods the link.
func TestFailedResumptionsKeepTheSoundLive(t *testing.T) {
	s := newUplinkSimulation(t, threeLayers, true, uplinks["cell_edge"], 1)
	s.runFor(2 * time.Minute)
	if delay := s.tracks[media.AudioTrack].GetDelay(1); delay > 1500*millisecond || s.pauseCount < 2 || s.pauseCount > 8 {
		t.Errorf("the audio took up to %v with %d pauses, expected 1.5 s and 2 to 8", delay, s.pauseCount)
	}
}

// growKeyframes adds size bytes to the next count keyframes of the first layer.
func (s *uplinkSimulation) growKeyframes(count, size int) {
	s.changeFrame = func(layer int, frame *media.Frame) {
		if layer == 0 && frame.Track.IsVideo() && frame.Keyframe && count > 0 {
			// The copy of the frame's end keeps the label last.
			frame.Data, count = slices.Concat(frame.Data, bytes.Repeat([]byte{0xaa}, size), frame.Data[len(frame.Data)-32:]), count-1
		}
	}
}

func TestOversizedKeyframeDoesNotBlockItsLayer(t *testing.T) {
	s := newUplinkSimulation(t, []BitrateRange{{100_000, 300_000}}, true, fastUplink, 1)
	s.runFor(5 * time.Second)
	for range 2 {
		s.growKeyframes(1, 2_000_000)
		if frameCount := len(s.tracks[media.FirstVideoTrack].Since(s.runFor(10 * time.Second))); frameCount < 280 {
			t.Errorf("%d frames have arrived in 10 s, expected at least 280", frameCount)
		}
	}
}

func TestEncoderWithOnlyOversizedKeyframesHasVideo(t *testing.T) {
	s := newUplinkSimulation(t, []BitrateRange{{30_000, 30_000}}, true, fastUplink, 1)
	s.runFor(5 * time.Second)
	s.growKeyframes(1000, s.sides[link.Downlink].endpoint.(*layerSet).options.RateController.GetBitrate()/2)
	s.runFor(5 * time.Second)
	if frameCount := len(s.tracks[media.FirstVideoTrack].Since(s.runFor(20 * time.Second))); frameCount == 0 {
		t.Error("no frame has arrived in 20 s, expected the keyframes")
	}
}

func TestEstimateRisesFromFarBelowTheLeastBitrate(t *testing.T) {
	const leastBitrate = 2_000_000
	s := newUplinkSimulation(t, []BitrateRange{{leastBitrate, leastBitrate}}, true, fastUplink, 1)
	s.runFor(5 * time.Second)
	s.sides[link.Downlink].endpoint.(*layerSet).options.RateController.uplink.recordCapacity(leastBitrate / 10)
	s.runFor(20 * time.Second)
	if frameCount := len(s.tracks[media.FirstVideoTrack].Since(s.runFor(10 * time.Second))); frameCount < 280 {
		t.Errorf("%d frames have arrived in 10 s, expected at least 280", frameCount)
	}
}

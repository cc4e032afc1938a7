package sender

import (
	"bytes"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	testGeneration    = 1000
	testFrameInterval = time.Second / 30
	testByteRate      = 250_000
)

var (
	frameData   = make([]byte, 60_000)
	allReceived = bytes.Repeat([]byte{0xff}, chunk.MaxReportedPackets/8)
)

// newVideoFrame returns a frame of a 2 Mbit/s track with a GOP of 2 s.
func newVideoFrame(index int) *media.Frame {
	frame := &media.Frame{
		Track: media.FirstVideoTrack, Keyframe: index%60 == 0, Generation: testGeneration, Position: media.Position(testGeneration + index),
		CaptureTime: (time.Duration(index) * testFrameInterval).Microseconds(), Data: frameData,
	}
	if !frame.Keyframe {
		frame.Data = frameData[:7000+index%10*100]
	}
	return frame
}

// testPeer is a Sender with a PacketWriter that counts.
type testPeer struct {
	sender            *Sender
	now, deadline     time.Time
	index             transport.PacketIndex
	budget, byteCount int
	lastHeader        transport.RTPHeader
	buffer            []byte
	// onWrite, unless it is nil, gets the size of each datagram.
	onWrite func(size int)
}

func newTestPeer(config Config) *testPeer {
	now := time.Unix(1, 0)
	return &testPeer{sender: NewSender(now, config), now: now, budget: math.MaxInt}
}

func newTestStream(frameCount int) *media.Stream {
	stream := media.NewStream()
	for index := range frameCount {
		stream.Append(newVideoFrame(index))
	}
	return stream
}

func (p *testPeer) WriteRTCP([]byte)  {}
func (p *testPeer) GetBudget() int    { return p.budget }
func (p *testPeer) IsValidated() bool { return p.budget == math.MaxInt }

func (p *testPeer) WriteRTP(header transport.RTPHeader, payload []byte) transport.PacketIndex {
	size := chunk.PacketOverhead + len(payload)
	if p.budget != math.MaxInt {
		p.budget -= size
	}
	if p.onWrite != nil {
		p.onWrite(size)
	}
	p.index, p.byteCount, p.lastHeader = p.index+1, p.byteCount+size, header
	return p.index
}

// pollFor polls now and at each deadline within duration.
func (p *testPeer) pollFor(t testing.TB, duration time.Duration) {
	end := p.now.Add(duration)
	for p.deadline = p.sender.Poll(p.now, p); !p.deadline.IsZero() && p.deadline.Before(end); p.deadline = p.sender.Poll(p.now, p) {
		if !p.deadline.After(p.now) {
			t.Fatalf("deadline %v is not after the current time %v", p.deadline, p.now)
		}
		p.now = p.deadline
	}
	p.now = end
}

func (p *testPeer) sendFeedback(feedback chunk.Feedback) {
	feedback.SequenceNumber += uint16(p.index)
	p.buffer = feedback.Append(p.buffer[:0])
	p.sender.HandleRTCP(p.now, p.buffer)
}

func TestFirstPollWritesWithinTheBudget(t *testing.T) {
	for _, frameCount := range []int{0, 30} {
		for _, budget := range []int{chunk.PacketOverhead, 1000, 9000} {
			peer := newTestPeer(Config{Stream: newTestStream(frameCount)})
			for range 2 {
				peer.budget = budget
				if peer.pollFor(t, 0); peer.budget == budget || frameCount > 0 && peer.budget > 1500 {
					t.Errorf("%d frames: the first Poll left %d of %d bytes", frameCount, peer.budget, budget)
				}
				if peer.pollFor(t, 3*time.Second); peer.budget < 0 {
					t.Errorf("%d frames: exceeded a budget of %d by %d bytes", frameCount, budget, -peer.budget)
				}
				peer.sender.Restart(peer.now, nil)
			}
		}
	}
}

func TestSenderStopsWithoutFeedback(t *testing.T) {
	peer := newTestPeer(Config{Stream: newTestStream(30)})
	peer.pollFor(t, FeedbackTimeout)
	byteCount := peer.byteCount
	if !peer.lastHeader.Marker || peer.lastHeader.PayloadType != chunk.TypeIdleKeepalive {
		t.Errorf("last header = %+v, expected an idle keepalive that reports overdue feedback", peer.lastHeader)
	}
	if peer.pollFor(t, time.Second); peer.byteCount != byteCount || !peer.deadline.IsZero() {
		t.Fatalf("after the timeout: %d bytes, deadline %v", peer.byteCount-byteCount, peer.deadline)
	}
	peer.sendFeedback(chunk.Feedback{Bitmap: allReceived})
	if peer.pollFor(t, 0); peer.byteCount == byteCount || peer.lastHeader.Marker {
		t.Fatalf("after feedback: %d bytes, last header %+v", peer.byteCount-byteCount, peer.lastHeader)
	}
}

func TestContinuationSendsOnlyMissingChunks(t *testing.T) {
	next := chunk.FrameID{Track: 1, Position: testGeneration + 27}
	continuation := chunk.Continuation{Next: [media.TrackCount]media.Position{1: next.Position}, Received: []chunk.ReceivedRange{
		{FrameID: next, Shards: chunk.ShardSet{0b1101011}},
		{FrameID: chunk.FrameID{Track: 1, Position: next.Position + 1}, FrameCount: 1},
	}}
	peer := newTestPeer(Config{Stream: newTestStream(30), Continuation: continuation.Append(nil), DisableParity: true})
	peer.pollFor(t, time.Second)
	if statistics := peer.sender.GetStatistics(); statistics.PacketCount-statistics.KeepaliveCount != 2+7 {
		t.Fatalf("statistics = %+v, expected 2 chunks of frame 27 and the 7 of frame 29", statistics)
	}
}

func TestKeyframeRequestReachesTheStream(t *testing.T) {
	stream := newTestStream(1)
	peer := newTestPeer(Config{Stream: stream})
	peer.pollFor(t, 0)
	peer.sendFeedback(chunk.Feedback{KeyframeRequests: 1 << 2})
	if stream.TakeKeyframeRequest(1) || !stream.TakeKeyframeRequest(2) {
		t.Fatal("expected a request for track 2 only")
	}
}

func TestFalseFeedbackHasBoundedCost(t *testing.T) {
	rewind := (&chunk.Continuation{Next: [media.TrackCount]media.Position{1: testGeneration + 1}}).Append(nil)
	for name, sendInput := range map[string]func(*testPeer){
		"all lost":          func(p *testPeer) { p.sendFeedback(chunk.Feedback{}) },
		"fresh restarts":    func(p *testPeer) { p.sender.Restart(p.now, nil) },
		"restarts, no acks": func(p *testPeer) { p.sender.Restart(p.now, rewind) },
	} {
		const frameCount, duration = 1800, 1800 * testFrameInterval
		stream := newTestStream(120)
		peer := newTestPeer(Config{Stream: stream, RTT: time.Millisecond})
		for index := range frameCount {
			stream.Append(newVideoFrame(120 + index))
			for range 10 {
				peer.pollFor(t, testFrameInterval/10)
				sendInput(peer)
			}
		}
		// Each restart also earns one keepalive, and the cache's bitrate varies by a few percent.
		limit := int(1.1 * egressFactor * testByteRate * (duration + egressBurstDuration).Seconds())
		if peer.byteCount > limit || peer.sender.packets.Len() > maxPacketsInFlight+congestion.MaxBurstPackets {
			t.Errorf("%s: %d bytes (limit %d) and %d packets in flight", name, peer.byteCount, limit, peer.sender.packets.Len())
		}
	}
}

func TestPickRendition(t *testing.T) {
	stream := media.NewStream()
	if _, ok := congestion.PickRendition(stream, math.MaxInt); ok {
		t.Error("an empty stream has a rendition")
	}
	for index := range 90 {
		// Bitrates are 240 times the frame size. Track 4 stops after 1 s.
		for track, size := range map[media.Track]int{1: 4000, 2: 1000, 3: 8000, 4: 20_000} {
			if frame := newVideoFrame(index); track != 4 || index < 30 {
				frame.Track, frame.Data = track, frameData[:size]
				stream.Append(frame)
			}
		}
	}
	for limit, expected := range map[int]media.Track{0: 2, 900_000: 2, 1_000_000: 1, 2_000_000: 3, math.MaxInt: 3} {
		if actual, _ := congestion.PickRendition(stream, limit); actual != expected {
			t.Errorf("limit %d: track = %d, expected %d", limit, actual, expected)
		}
	}
}

// newSteadyAudience returns a function that delivers the next frame to viewerCount viewers, who report
// 4 times a second. The function may be called frameCount times.
func newSteadyAudience(t testing.TB, viewerCount, frameCount int) (deliverFrame func()) {
	const warmUpFrameCount = 180
	stream, frames, peers := media.NewStream(), make([]*media.Frame, warmUpFrameCount+frameCount), make([]*testPeer, viewerCount)
	for index := range frames {
		frames[index] = newVideoFrame(index)
		chunk.GetChunks(frames[index])
	}
	for index := range peers {
		continuation := chunk.Continuation{AcceptsBundles: index%10 != 0}
		peers[index] = newTestPeer(Config{Stream: stream, RTT: 55 * time.Millisecond, Continuation: continuation.Append(nil)})
	}
	deliverFrame = func() {
		frame := frames[0]
		frames = frames[1:]
		stream.Append(frame)
		for _, peer := range peers {
			if frame.Position%8 == 0 {
				peer.sendFeedback(chunk.Feedback{Bitmap: allReceived, LastVideo: chunk.FrameID{Track: 1, Position: frame.Position - 8}, BufferDelay: time.Second})
			}
			peer.pollFor(t, testFrameInterval)
		}
	}
	for range warmUpFrameCount {
		deliverFrame()
	}
	if count := peers[0].sender.GetStatistics().FrameCount; count < warmUpFrameCount-2 {
		t.Fatalf("sent %d of %d frames", count, warmUpFrameCount)
	}
	return deliverFrame
}

func TestSteadySendingDoesNotAllocate(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("with the race detector, sync.Pool drops a quarter of the returned buffers")
	}
	if count := testing.AllocsPerRun(120, newSteadyAudience(t, 100, 121)); count != 0 {
		t.Fatalf("%v allocations per frame for 100 viewers", count)
	}
}

// BenchmarkSteadySending excludes encryption and system calls. Its viewers do not fit the CPU's L2 cache.
func BenchmarkSteadySending(b *testing.B) {
	const viewerCount = 6000
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	deliverFrame := newSteadyAudience(b, viewerCount, b.N)
	runtime.GC()
	runtime.ReadMemStats(&after)
	b.ResetTimer()
	for range b.N {
		deliverFrame()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*viewerCount), "ns/viewer-frame")
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/viewerCount, "B/viewer")
}

func FuzzSender(f *testing.F) {
	continuation := chunk.Continuation{
		Next:     [media.TrackCount]media.Position{testGeneration + 3, testGeneration + 20},
		Received: []chunk.ReceivedRange{{FrameID: chunk.FrameID{Track: 1, Position: testGeneration + 20}, Shards: chunk.ShardSet{0x305}}},
	}
	feedback := chunk.Feedback{Bitmap: []byte{0x55, 0xf0, 0xff}, Ages: bytes.Repeat([]byte{0, 1, 0, 200}, 40), ReportTime: 100}
	f.Add(continuation.Append(nil), feedback.Append(nil), false)
	continuation.AcceptsBundles, feedback.BufferDelay = true, time.Second
	f.Add(continuation.Append(nil), feedback.Append(nil), false)
	f.Add([]byte{}, feedback.Append(nil), true)
	stream := newTestStream(70)
	for index := range 100 {
		stream.Append(&media.Frame{
			Keyframe: true, Generation: testGeneration, Position: media.Position(testGeneration + index), CaptureTime: 20_000 * int64(index), Data: frameData[:20*index],
		})
	}
	f.Fuzz(func(t *testing.T, continuation, packet []byte, keyframesOnly bool) {
		peer := newTestPeer(Config{Stream: stream, Continuation: continuation, KeyframesOnly: keyframesOnly})
		peer.budget = 9000
		for round := range uint32(30) {
			if peer.pollFor(t, 70*time.Millisecond); peer.byteCount == 0 || peer.budget < 0 {
				t.Fatalf("round %d: %d bytes sent, budget %d", round, peer.byteCount, peer.budget)
			}
			peer.budget = math.MaxInt
			peer.sender.HandleRTCP(peer.now, packet)
			if feedback, err := chunk.ParseFeedback(packet); err == nil {
				feedback.ReportTime *= round
				peer.sendFeedback(feedback)
			}
		}
	})
}

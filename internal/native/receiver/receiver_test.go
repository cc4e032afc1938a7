package receiver

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/playout"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	testSSRC = 6
	testRTT  = 40 * time.Millisecond
)

// testPeer is a Receiver with a scripted sender.
type testPeer struct {
	receiver       *Receiver
	now            time.Time
	sequenceNumber uint16
	packet, report []byte
	rendered       []media.Position
}

func newTestPeer(config Config) *testPeer {
	p := &testPeer{now: time.Unix(1, 0), sequenceNumber: math.MaxUint16 - 3}
	config.Playout.OnFrame = func(_ time.Time, frame *media.Frame) { p.rendered = append(p.rendered, frame.Position) }
	p.receiver = New(p.now, config)
	p.receiver.StartConnection(p.now, testSSRC, testRTT)
	return p
}

func (*testPeer) WriteRTP(transport.RTPHeader, []byte) transport.PacketIndex {
	panic("a receiver wrote RTP")
}
func (*testPeer) GetBudget() int            { return math.MaxInt }
func (*testPeer) IsValidated() bool         { return true }
func (p *testPeer) WriteRTCP(packet []byte) { p.report = append(p.report[:0], packet...) }

func newFrame(position media.Position, size int) *media.Frame {
	return &media.Frame{
		Track: 1, Keyframe: position%60 == 0, Generation: 1, Position: position, CaptureTime: 33_333 * int64(position), Data: make([]byte, size),
	}
}

func (p *testPeer) sendPackets(payloadType uint8, payloads ...[]byte) {
	for _, payload := range payloads {
		p.sequenceNumber++
		p.packet = binary.BigEndian.AppendUint16(append(p.packet[:0], 0x80, payloadType), p.sequenceNumber)
		p.packet = binary.BigEndian.AppendUint32(p.packet, chunk.PathStatus{RTT: testRTT}.Encode())
		p.packet = append(binary.BigEndian.AppendUint32(p.packet, testSSRC), payload...)
		p.receiver.HandleRTP(p.now, p.packet)
	}
}

// sendFrames sends frames of 3 chunks. Position 60 starts playback.
func (p *testPeer) sendFrames(positions ...media.Position) {
	for _, position := range positions {
		payloadType := chunk.TypeChunk
		if position == 60 {
			payloadType = chunk.TypeStartChunk
		}
		p.sendPackets(payloadType, chunk.GetChunks(newFrame(position, 3000))...)
	}
}

// pollFor polls now and at each deadline within duration.
func (p *testPeer) pollFor(duration time.Duration) {
	end := p.now.Add(duration)
	for next := p.now; !next.IsZero() && !next.After(end); {
		next = p.receiver.Poll(next, p)
	}
	p.now = end
}

func (p *testPeer) checkRendered(t *testing.T, expected ...media.Position) {
	t.Helper()
	if !slices.Equal(p.rendered, expected) {
		t.Fatalf("rendered %v, expected %v", p.rendered, expected)
	}
}

func TestHoleBlocksUntilItsTimeoutAndAKeyframe(t *testing.T) {
	configs := map[time.Duration]Config{playout.VideoGapTimeout: {}, holeTimeout: {AllTracks: true}}
	for timeout, config := range configs {
		peer := newTestPeer(config)
		peer.sendFrames(60, 62, 120, 121)
		peer.pollFor(timeout - time.Millisecond)
		peer.checkRendered(t, 60)
		peer.pollFor(playout.DefaultTargetDelay)
		peer.sendFrames(61)
		peer.pollFor(playout.DefaultTargetDelay)
		peer.checkRendered(t, 60, 120, 121)
	}
}

func TestFeedbackReportsLossAndWaitsForReordering(t *testing.T) {
	peer := newTestPeer(Config{})
	peer.sendFrames(60)
	peer.pollFor(time.Second)
	peer.sequenceNumber++
	peer.sendPackets(chunk.TypeKeepalive, nil)
	peer.receiver.RequestKeyframe(2)
	peer.pollFor(10 * time.Millisecond)
	feedback, err := chunk.ParseFeedback(peer.report)
	if err != nil || feedback.SequenceNumber != peer.sequenceNumber || feedback.Bitmap[0] != 0b11101 || feedback.SSRC != testSSRC|1 ||
		feedback.KeyframeRequests != 1<<2 || feedback.LastVideo.Position != 60 {
		t.Fatalf("feedback = %+v, error %v", feedback, err)
	}

	peer.sequenceNumber -= 2
	peer.sendPackets(chunk.TypeKeepalive, nil, nil) // The missing packet, 10 ms late, and a duplicate.
	peer.pollFor(40 * time.Millisecond)
	count := peer.receiver.Statistics().FeedbackCount
	peer.sequenceNumber++
	peer.sendPackets(chunk.TypeKeepalive, nil)
	for _, expected := range []uint64{count, count + 1} {
		peer.pollFor(10 * time.Millisecond)
		if statistics := peer.receiver.Statistics(); statistics.FeedbackCount != expected || statistics.LostPacketCount != 1 {
			t.Fatalf("statistics = %+v, expected %d reports and 1 loss", statistics, expected)
		}
	}
}

func TestSilenceDeadline(t *testing.T) {
	const marker = 0x80
	peer := newTestPeer(Config{})
	for _, step := range []struct {
		gap         time.Duration
		payloadType uint8
		expected    time.Duration
	}{
		{100 * time.Millisecond, chunk.TypeKeepalive, usualSilenceTimeout},
		{50 * time.Millisecond, chunk.TypeKeepalive | marker, testRTT + usualSilenceTimeout},
		{50 * time.Millisecond, chunk.TypeKeepalive | marker, testRTT + usualSilenceTimeout - 50*time.Millisecond},
		{50 * time.Millisecond, chunk.TypeIdleKeepalive, idleSilenceTimeout},
		{400 * time.Millisecond, chunk.TypeKeepalive, usualSilenceTimeout},
		{5 * time.Second, chunk.TypeKeepalive, usualSilenceTimeout},
		{400 * time.Millisecond, chunk.TypeKeepalive, 400 * time.Millisecond},
	} {
		peer.pollFor(step.gap)
		peer.sendPackets(step.payloadType, nil)
		if timeout := peer.receiver.SilenceDeadline().Sub(peer.now); timeout != step.expected {
			t.Fatalf("step %+v: timeout = %v", step, timeout)
		}
	}
}

func TestContinuationListsWhatHasArrived(t *testing.T) {
	peer := newTestPeer(Config{AllTracks: true})
	if encoded := peer.receiver.AppendContinuation(time.Time{}, nil); len(encoded) != 0 {
		t.Fatalf("continuation before the first frame = %x", encoded)
	}
	peer.sendFrames(60, 61, 65, 63, 66)
	peer.sendPackets(chunk.TypeChunk, chunk.GetChunks(newFrame(62, 3000))[1], chunk.GetParity(newFrame(62, 3000))[0])
	peer.checkRendered(t, 60, 61)
	continuation, err := chunk.ParseContinuation(peer.receiver.AppendContinuation(peer.now, nil))
	expected := []chunk.ReceivedRange{
		{FrameID: chunk.FrameID{Track: 1, Position: 62}, Shards: chunk.ShardSet{0b1010}},
		{FrameID: chunk.FrameID{Track: 1, Position: 63}, FrameCount: 1},
		{FrameID: chunk.FrameID{Track: 1, Position: 65}, FrameCount: 2},
	}
	if err != nil || continuation.Next != [media.TrackCount]media.Position{1: 62} || !slices.Equal(continuation.Received, expected) {
		t.Fatalf("continuation = %+v, error %v", continuation, err)
	}
}

func TestPendingFramesAreBounded(t *testing.T) {
	for _, size := range []int{3000, media.MaxFrameSize} {
		peer, payload := newTestPeer(Config{}), bytes.Clone(chunk.GetChunks(newFrame(1, size))[0])
		for position := range uint16(maxPendingFrames + 10) {
			binary.BigEndian.PutUint16(payload[5:], position)
			peer.sendPackets(chunk.TypeChunk, payload)
		}
		if count := len(peer.receiver.sequencers[playout.Video].pending); count == 0 || count > maxPendingFrames || count*size > maxPendingBytes {
			t.Errorf("%d pending frames of %d bytes", count, size)
		}
	}
}

// FuzzReceiver reads packets as a delay, a sequence number step, a payload type, a size and a payload.
func FuzzReceiver(f *testing.F) {
	var script []byte
	for index, position := range []media.Position{60, 62, 61, 120} {
		payload := chunk.GetParity(newFrame(position, 4))[index%2]
		script = append(append(script, 30, byte(index), chunk.TypeStartChunk-byte(index%3), byte(len(payload))), payload...)
	}
	f.Add(script, false)
	f.Add(script, true)
	f.Fuzz(func(t *testing.T, script []byte, allTracks bool) {
		peer := newTestPeer(Config{AllTracks: allTracks})
		for len(script) >= 4 {
			header, size := script[:4], min(int(script[3]), len(script)-4)
			payload := make([]byte, chunk.ChunkHeaderSize+chunk.MaxShardSize)
			script = script[4+copy(payload, script[4:][:size]):]
			step := int(int8(header[1]))
			peer.sequenceNumber += uint16(step * step * step)
			peer.sendPackets(header[2], payload)
			peer.pollFor(time.Duration(header[0]) * time.Millisecond)
		}
		if encoded := peer.receiver.AppendContinuation(peer.now, nil); len(encoded) > 0 {
			if _, err := chunk.ParseContinuation(encoded); err != nil {
				t.Fatalf("continuation %x: %v", encoded, err)
			}
		}
		if peer.pollFor(time.Hour); !peer.receiver.Poll(peer.now, peer).IsZero() {
			t.Fatal("the receiver has a deadline after an hour without input")
		}
	})
}

func BenchmarkReceiveFrame(b *testing.B) {
	peer, frame := newTestPeer(Config{}), newFrame(61, 7500)
	peer.sendFrames(60)
	for position := uint32(61); b.Loop(); position++ {
		chunks := chunk.GetChunks(frame)
		binary.BigEndian.PutUint64(chunks[0][chunk.ChunkHeaderSize+8:], 33_333*uint64(position))
		for _, mediaChunk := range chunks {
			binary.BigEndian.PutUint32(mediaChunk[3:], position)
		}
		peer.sendPackets(chunk.TypeChunk, chunks...)
		peer.pollFor(time.Second / 30)
		peer.rendered = peer.rendered[:0]
	}
}

func TestLossIsReportedAThirdTimeOnlyWithALowBuffer(t *testing.T) {
	for repeatDelay, expected := range map[time.Duration]bool{urgentRepeatDelay: true, chunk.FeedbackInterval: false} {
		r, peer := reporter{intervalExtension: maxReportExtension}, newTestPeer(Config{})
		r.startPath()
		r.recordPacket(0, 1)
		r.recordPacket(0, 3)
		r.writeReport(0, peer, chunk.Feedback{}, chunk.FeedbackInterval)
		r.writeReport(r.dueTime, peer, chunk.Feedback{}, repeatDelay)
		if isScheduled := r.dueTime != never; isScheduled != expected {
			t.Errorf("repeatDelay = %v: third report scheduled = %v, expected %v", repeatDelay, isScheduled, expected)
		}
	}
}

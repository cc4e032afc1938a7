package rtpmedia

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/virtualtime"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	audioSSRC, videoSSRC, rtxSSRC                      = 10, 20, 30
	audioPayloadType, videoPayloadType, rtxPayloadType = 111, 106, 107
)

var testStartTime = time.Unix(1_800_000_000, 0)

func newTestParameters() Parameters {
	return Parameters{
		Audio: TrackParameters{Enabled: true, MID: "0", PayloadType: audioPayloadType, SSRC: audioSSRC, TransportCC: true},
		Video: TrackParameters{
			Enabled: true, MID: "1", PayloadType: videoPayloadType, RTXPayloadType: rtxPayloadType, SSRC: videoSSRC, RTXSSRC: rtxSSRC,
			NACK: true, PLI: true, TransportCC: true,
		},
		Extensions: ExtensionIDs{MID: 4, RID: 10, RepairedRID: 11, TransportCC: 3, PlayoutDelay: 5},
	}
}

// plaintextWriter is a transport.PacketWriter without encryption. Its sequence numbers wrap early.
type plaintextWriter struct {
	t            testing.TB
	packetCounts map[uint32]transport.PacketIndex
	buffer       []byte
	sendPacket   func([]byte)
}

func newPlaintextWriter(t testing.TB, sendPacket func([]byte)) *plaintextWriter {
	return &plaintextWriter{t: t, packetCounts: map[uint32]transport.PacketIndex{}, sendPacket: sendPacket}
}

func (w *plaintextWriter) WriteRTP(header transport.RTPHeader, payload []byte) transport.PacketIndex {
	index := 65_500 + w.packetCounts[header.SSRC]
	w.packetCounts[header.SSRC]++
	packet := binary.BigEndian.AppendUint16(append(w.buffer[:0], 0x80, header.PayloadType), uint16(index))
	if len(header.Extension) > 0 {
		packet[0] |= 0x10
	}
	if header.Marker {
		packet[1] |= 0x80
	}
	packet = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(packet, header.Timestamp), header.SSRC)
	w.buffer = append(append(packet, header.Extension...), payload...)
	w.WriteRTCP(w.buffer)
	return index
}

func (w *plaintextWriter) WriteRTCP(packet []byte) {
	if size := len(packet) + maxTagSize; size > 1232 {
		w.t.Fatalf("datagram has %d bytes, expected at most 1232", size)
	}
	w.sendPacket(packet)
}

func (*plaintextWriter) GetBudget() int    { return math.MaxInt }
func (*plaintextWriter) IsValidated() bool { return true }

// frameRecorder is a Sink.
type frameRecorder struct {
	tracks              [media.TrackCount][]*media.Frame
	isKeyframeRequested bool
}

func (r *frameRecorder) AppendFrame(frame *media.Frame) {
	r.tracks[frame.Track] = append(r.tracks[frame.Track], frame)
}

func (r *frameRecorder) TakeKeyframeRequest(media.Track) bool { return r.isKeyframeRequested }

// simulatedTrack feeds one track of the relay's cache.
type simulatedTrack struct {
	track    media.Track
	source   source.Source
	delay    time.Duration
	isSilent bool
}

// simulation is a cache, a Sender, a link and a Receiver in virtual time. It polls the endpoints only
// at their deadlines and after input, as their owners do.
type simulation struct {
	t testing.TB
	*virtualtime.Scheduler
	stream     *media.Stream
	generation media.Generation
	tracks     []*simulatedTrack
	// clockOffset is added to the capture times in the cache.
	clockOffset time.Duration

	sender                           *Sender
	receiver                         *Receiver
	pipe                             *link.Pipe[struct{}]
	downlink, uplink                 *plaintextWriter
	senderDeadline, receiverDeadline time.Time
	isSenderPaused                   bool
	shouldDrop                       func(packet []byte) bool
	received                         frameRecorder
}

// newSimulation starts a show with the demo's audio, and one rendition per entry of renditions.
func newSimulation(t testing.TB, renditions ...source.SyntheticOptions) *simulation {
	s := &simulation{t: t, Scheduler: virtualtime.New(testStartTime), stream: media.NewStream()}
	s.tracks = []*simulatedTrack{{track: media.AudioTrack, source: source.NewDemo()}}
	for index, options := range renditions {
		synthetic, err := source.NewSynthetic(options)
		if err != nil {
			t.Fatal(err)
		}
		s.tracks = append(s.tracks, &simulatedTrack{track: media.FirstVideoTrack + media.Track(index), source: synthetic})
	}
	s.stream.Subscribe(func() { s.senderDeadline = s.Now() })
	s.startGeneration()
	return s
}

func (s *simulation) startGeneration() {
	s.generation = media.Generation(s.Now().UnixMilli())
	for _, track := range s.tracks {
		track.source.Restart(s.Now())
	}
}

func (s *simulation) joinViewer(parameters Parameters, linkParameters link.Parameters, seed uint64) {
	s.pipe = link.NewPipe[struct{}](s.Now(), linkParameters, seed)
	s.downlink = newPlaintextWriter(s.t, func(packet []byte) {
		if s.shouldDrop == nil || !s.shouldDrop(packet) {
			s.pipe.Send(s.Now(), link.Downlink, struct{}{}, append(packet, make([]byte, maxTagSize)...))
		}
	})
	s.uplink = newPlaintextWriter(s.t, func(packet []byte) { s.pipe.Send(s.Now(), link.Uplink, struct{}{}, packet) })
	s.sender, s.receiver = NewSender(s.Now(), parameters, s.stream), NewReceiver(s.Now(), parameters, &s.received)
	s.senderDeadline, s.receiverDeadline = s.Now(), s.Now()
}

func (s *simulation) runFor(duration time.Duration) {
	s.RunSteps(duration, func(elapsed time.Duration) time.Duration {
		for _, track := range s.tracks {
			s.captureFrames(track)
		}
		if s.sender != nil {
			s.deliverPackets()
			s.pollEndpoints()
		}
		return elapsed + time.Millisecond
	})
}

// captureFrames appends at most one frame, so that a track whose delay falls arrives as a burst.
func (s *simulation) captureFrames(track *simulatedTrack) {
	if s.stream.TakeKeyframeRequest(track.track) {
		track.source.RequestKeyframe()
	}
	frame, _ := track.source.ReadFrame(s.Now().Add(-track.delay))
	if frame == nil || track.isSilent || frame.Track.IsVideo() != track.track.IsVideo() {
		return
	}
	frame.Track, frame.Generation, frame.Position, frame.ArrivalTime = track.track, s.generation, media.Position(s.generation), s.Now()
	if frame.Track == media.AudioTrack {
		frame.Data = binary.BigEndian.AppendUint64(slices.Clone(frame.Data), uint64(frame.CaptureTime))
	}
	if latest := s.stream.GetLatest(track.track); latest != nil && latest.Generation == s.generation {
		frame.Position = latest.Position + 1
	}
	frame.CaptureTime += s.clockOffset.Microseconds()
	s.stream.Append(frame)
}

func (s *simulation) deliverPackets() {
	for packet, ok := s.pipe.Receive(s.Now()); ok; packet, ok = s.pipe.Receive(s.Now()) {
		if packet.Direction == link.Uplink {
			s.sender.HandleRTCP(s.Now(), packet.Data)
			s.senderDeadline = s.Now()
			continue
		}
		if data := packet.Data[:len(packet.Data)-maxTagSize]; isRTCP(data) {
			s.receiver.HandleRTCP(s.Now(), data)
		} else {
			s.receiver.HandleRTP(s.Now(), data)
		}
		s.receiverDeadline = s.Now()
	}
}

func isRTCP(packet []byte) bool { return packet[1] >= 192 && packet[1] <= 223 }

func (s *simulation) pollEndpoints() {
	if !s.isSenderPaused && !s.senderDeadline.IsZero() && !s.senderDeadline.After(s.Now()) {
		s.senderDeadline = s.sender.Poll(s.Now(), s.downlink)
		if !s.senderDeadline.IsZero() && !s.senderDeadline.After(s.Now()) {
			s.t.Fatalf("Sender.Poll returned a deadline %v in the past", s.Now().Sub(s.senderDeadline))
		}
	}
	if !s.receiverDeadline.After(s.Now()) {
		s.receiverDeadline = s.receiver.Poll(s.Now(), s.uplink)
	}
}

type viewedFrame struct {
	*media.Frame
	info source.FrameInfo
}

func (f viewedFrame) getLiveDelay() time.Duration { return f.ArrivalTime.Sub(f.info.CaptureTime) }

// verifyVideo returns the viewer's frames. It fails the test unless there are some, each is intact and
// decodable, and their timestamps increase.
func (s *simulation) verifyVideo() (frames []viewedFrame) {
	s.t.Helper()
	for index, frame := range s.received.tracks[media.FirstVideoTrack] {
		info, err := source.VerifyFrame(frame.Data)
		if err != nil {
			s.t.Fatalf("frame %d: %v", index, err)
		}
		if !info.Keyframe && (index == 0 || frames[index-1].info.FrameNumber+1 != info.FrameNumber || frames[index-1].info.Show != info.Show) {
			s.t.Fatalf("frame %d (%+v) lacks its reference frame", index, info)
		}
		if index > 0 && int32(frame.Timestamp-frames[index-1].Timestamp) <= 0 {
			s.t.Fatalf("frame %d has timestamp %d after %d", index, frame.Timestamp, frames[index-1].Timestamp)
		}
		frames = append(frames, viewedFrame{frame, info})
	}
	if len(frames) == 0 {
		s.t.Fatal("the viewer received no video frame")
	}
	return frames
}

// getSyncError returns how much later than its audio the newest video frame would be presented,
// according to the sender reports.
func (s *simulation) getSyncError() time.Duration {
	video, audio := getLast(s.verifyVideo()), getLast(s.received.tracks[media.AudioTrack])
	audioOffset := audio.CaptureTime - int64(binary.BigEndian.Uint64(audio.Data[len(audio.Data)-8:]))
	return time.Duration(video.CaptureTime-video.info.CaptureTime.UnixMicro()-audioOffset) * time.Microsecond
}

func getLast[T any](elements []T) T { return elements[len(elements)-1] }

func requireBetween[T int | uint64 | float64 | time.Duration](t testing.TB, name string, value, low, high T) {
	t.Helper()
	if value < low || value > high {
		t.Errorf("%s = %v, expected %v to %v", name, value, low, high)
	}
}

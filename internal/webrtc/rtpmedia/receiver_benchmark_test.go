package rtpmedia

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

const gopFrameCount = 60

// replayedHost feeds a Receiver one GOP in a loop. As a Sink, it retains one GOP, like the cache.
type replayedHost struct {
	receiver       *Receiver
	writer         *plaintextWriter
	sequenceNumber uint16
	frameCount     int
	frames         [gopFrameCount]*media.Frame
}

func newReplayedHost(t testing.TB) *replayedHost {
	h := &replayedHost{writer: newPlaintextWriter(t, func([]byte) {})}
	h.receiver = NewReceiver(testStartTime, newTestParameters(), h)
	return h
}

func (h *replayedHost) AppendFrame(frame *media.Frame) { h.frames[h.frameCount%gopFrameCount] = frame }

func (*replayedHost) TakeKeyframeRequest(media.Track) bool { return false }

// packetizeGOP returns the packets of each frame of a 2 Mbit/s stream with transport-cc.
func packetizeGOP(t testing.TB) (gop [gopFrameCount][][]byte) {
	synthetic, err := source.NewSynthetic(source.SyntheticOptions{Kbps: 2000, GOP: 2 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	synthetic.Restart(testStartTime)
	layer := newScriptedLayer(t, videoSSRC)
	layer.source = synthetic
	setExtension(t, &layer.header, newTestParameters().Extensions.TransportCC, "00")
	for index := range gop {
		for _, packet := range layer.packetizeFrame() {
			data, err := packet.Marshal()
			if err != nil {
				t.Fatal(err)
			}
			gop[index] = append(gop[index], data)
		}
	}
	return gop
}

func (h *replayedHost) sendFrame(gop *[gopFrameCount][][]byte) {
	const sequenceOffset, timestampOffset, transportSequenceOffset = 2, 4, 17
	now := testStartTime.Add(time.Duration(h.frameCount) * frameInterval)
	for _, packet := range gop[h.frameCount%gopFrameCount] {
		binary.BigEndian.PutUint16(packet[sequenceOffset:], h.sequenceNumber)
		binary.BigEndian.PutUint32(packet[timestampOffset:], uint32(h.frameCount)*3000)
		binary.BigEndian.PutUint16(packet[transportSequenceOffset:], h.sequenceNumber)
		h.receiver.HandleRTP(now, packet)
		h.sequenceNumber++
	}
	h.receiver.Poll(now, h.writer)
	h.frameCount++
}

// BenchmarkIngestFrame measures one video frame, from decrypted packets to the Sink, with its feedback.
func BenchmarkIngestFrame(b *testing.B) {
	gop := packetizeGOP(b)
	for _, hostCount := range []int{1, 1000} {
		b.Run(fmt.Sprintf("hosts=%d", hostCount), func(b *testing.B) {
			hosts := make([]*replayedHost, hostCount)
			for index := range hosts {
				hosts[index] = newReplayedHost(b)
				for range gopFrameCount + index%gopFrameCount {
					hosts[index].sendFrame(&gop)
				}
			}
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				hosts[index%hostCount].sendFrame(&gop)
			}
			if frameCount := hosts[0].receiver.GetStatistics().FrameCount; int(frameCount) != hosts[0].frameCount {
				b.Fatalf("FrameCount = %d, expected %d", frameCount, hosts[0].frameCount)
			}
		})
	}
}

package rtpmedia

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
	"github.com/liverelay/liverelay/internal/media/source"
)

const frameInterval = time.Second / 30

// ingest drives a Receiver with scripted packets, and records its output.
type ingest struct {
	*Receiver
	frameRecorder
	t      testing.TB
	now    time.Time
	writer *plaintextWriter
	// nackTimes is by sequence number, and pliCounts by SSRC.
	nackTimes map[uint16][]time.Time
	pliCounts map[uint32]int
	reports   []rtcp.ReceptionReport
}

func newIngest(t testing.TB, parameters Parameters) *ingest {
	i := &ingest{t: t, now: testStartTime, nackTimes: map[uint16][]time.Time{}, pliCounts: map[uint32]int{}}
	i.Receiver, i.writer = NewReceiver(i.now, parameters, &i.frameRecorder), newPlaintextWriter(t, i.recordFeedback)
	return i
}

func (i *ingest) recordFeedback(compound []byte) {
	packets, err := rtcp.Unmarshal(compound)
	if err != nil {
		i.t.Fatal(err)
	}
	for _, packet := range packets {
		switch packet := packet.(type) {
		case *rtcp.TransportLayerNack:
			for _, pair := range packet.Nacks {
				for _, sequenceNumber := range pair.PacketList() {
					i.nackTimes[sequenceNumber] = append(i.nackTimes[sequenceNumber], i.now)
				}
			}
		case *rtcp.PictureLossIndication:
			i.pliCounts[packet.MediaSSRC]++
		case *rtcp.ReceiverReport:
			i.reports = append(i.reports, packet.Reports...)
		}
	}
}

func (i *ingest) sendPackets(packets ...*rtp.Packet) {
	for _, packet := range packets {
		data, err := packet.Marshal()
		if err != nil {
			i.t.Fatal(err)
		}
		i.HandleRTP(i.now, data)
		clear(data)
		i.Poll(i.now, i.writer)
	}
}

func (i *ingest) runFor(duration time.Duration) {
	endTime := i.now.Add(duration)
	for deadline := i.Poll(i.now, i.writer); deadline.Before(endTime); deadline = i.Poll(i.now, i.writer) {
		i.now = deadline
	}
	i.now = endTime
}

// sendFrames sends one frame per frameInterval. editPackets may be nil.
func (i *ingest) sendFrames(layer *scriptedLayer, frameCount int, editPackets func([]*rtp.Packet) []*rtp.Packet) {
	for range frameCount {
		packets := layer.packetizeFrame()
		if editPackets != nil {
			packets = editPackets(packets)
		}
		i.sendPackets(packets...)
		i.runFor(frameInterval)
	}
}

// requireFrames takes the expected frame numbers as inclusive ranges.
func (i *ingest) requireFrames(track media.Track, expected ...[2]uint64) {
	i.t.Helper()
	var ranges [][2]uint64
	for _, frame := range i.tracks[track] {
		info, err := source.VerifyFrame(frame.Data)
		if err != nil || info.Keyframe != frame.Keyframe {
			i.t.Fatalf("VerifyFrame = %+v, %v; Keyframe = %v", info, err, frame.Keyframe)
		}
		if len(ranges) == 0 || getLast(ranges)[1]+1 != info.FrameNumber {
			ranges = append(ranges, [2]uint64{info.FrameNumber})
		}
		ranges[len(ranges)-1][1] = info.FrameNumber
	}
	if !slices.Equal(ranges, expected) {
		i.t.Errorf("track %d has frames %v, expected %v", track, ranges, expected)
	}
}

// scriptedLayer packetizes a synthetic stream with a GOP of 30 frames into 1,440-byte packets. It uses
// pion's payloader, so that the Receiver is tested against an independent implementation.
type scriptedLayer struct {
	source    source.Source
	header    rtp.Header
	editFrame func(annexB []byte) []byte
}

func newScriptedLayer(t testing.TB, ssrc uint32) *scriptedLayer {
	synthetic, err := source.NewSynthetic(source.SyntheticOptions{Kbps: 1000, GOP: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	synthetic.Restart(testStartTime)
	return &scriptedLayer{source: synthetic, header: rtp.Header{Version: 2, PayloadType: videoPayloadType, SSRC: ssrc, SequenceNumber: 65_534, Timestamp: 1<<32 - 9000}}
}

func (l *scriptedLayer) createPacket(payload []byte) *rtp.Packet {
	packet := &rtp.Packet{Header: l.header.Clone(), Payload: payload}
	if payload == nil {
		packet.Padding, packet.Header.PaddingSize = true, 200
	}
	l.header.SequenceNumber++
	return packet
}

func (l *scriptedLayer) packetizeFrame() (packets []*rtp.Packet) {
	frame, _ := l.source.ReadFrame(testStartTime.Add(time.Hour))
	if l.editFrame != nil {
		frame.Data = l.editFrame(frame.Data)
	}
	for _, payload := range new(codecs.H264Payloader).Payload(1428, frame.Data) {
		packets = append(packets, l.createPacket(payload))
	}
	getLast(packets).Marker = true
	l.header.Timestamp += 3000
	return packets
}

func convertToRTX(packet *rtp.Packet, ssrc uint32) *rtp.Packet {
	rtx := &rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: rtxPayloadType, SSRC: ssrc, Timestamp: packet.Timestamp, Marker: packet.Marker}}
	rtx.Payload = append(binary.BigEndian.AppendUint16(nil, packet.SequenceNumber), packet.Payload...)
	return rtx
}

func setExtension(t testing.TB, header *rtp.Header, id uint8, value string) {
	if err := header.SetExtension(id, []byte(value)); err != nil {
		t.Fatal(err)
	}
}

func dropFirstPacket(packets []*rtp.Packet) []*rtp.Packet { return packets[1:] }

func removeParameterSets(annexB []byte) []byte {
	return h264.AppendNALUnit(nil, getLast(slices.Collect(h264.SplitNALUnits(annexB))))
}

func TestReceiverOrdersShuffledAndDuplicatedPackets(t *testing.T) {
	for seed := range uint64(20) {
		i, random := newIngest(t, newTestParameters()), rand.New(rand.NewPCG(seed, 0))
		i.sendFrames(newScriptedLayer(t, videoSSRC), 70, func(packets []*rtp.Packet) []*rtp.Packet {
			packets = append(packets, convertToRTX(packets[random.IntN(len(packets))], rtxSSRC))
			random.Shuffle(len(packets), func(a, b int) { packets[a], packets[b] = packets[b], packets[a] })
			return packets
		})
		i.requireFrames(media.FirstVideoTrack, [2]uint64{0, 69})
	}
}

func TestReceiverDoesNotRelyOnTheMarkerBit(t *testing.T) {
	i := newIngest(t, newTestParameters())
	i.sendFrames(newScriptedLayer(t, videoSSRC), 41, func(packets []*rtp.Packet) []*rtp.Packet {
		getLast(packets).Marker = false
		return packets
	})
	i.requireFrames(media.FirstVideoTrack, [2]uint64{0, 39})
}

func TestReceiverInsertsParameterSets(t *testing.T) {
	t.Run("only before the first IDR", func(t *testing.T) {
		i, layer := newIngest(t, newTestParameters()), newScriptedLayer(t, videoSSRC)
		i.sendFrames(layer, 1, nil)
		layer.editFrame = removeParameterSets
		i.sendFrames(layer, 69, nil)
		i.requireFrames(media.FirstVideoTrack, [2]uint64{0, 69})
	})
	t.Run("only in the SDP", func(t *testing.T) {
		keyframe, _ := newScriptedLayer(t, videoSSRC).source.ReadFrame(testStartTime)
		parameters := newTestParameters()
		parameters.ParameterSets = slices.Collect(h264.SplitNALUnits(keyframe.Data))[:2]
		i, layer := newIngest(t, parameters), newScriptedLayer(t, videoSSRC)
		layer.editFrame = removeParameterSets
		i.sendFrames(layer, 70, nil)
		i.requireFrames(media.FirstVideoTrack, [2]uint64{0, 69})
	})
	t.Run("nowhere", func(t *testing.T) {
		i, layer := newIngest(t, newTestParameters()), newScriptedLayer(t, videoSSRC)
		layer.editFrame = removeParameterSets
		i.sendFrames(layer, 70, nil)
		i.requireFrames(media.FirstVideoTrack)
		requireBetween(t, "dropped frames", i.GetStatistics().DroppedFrameCount, 70, 70)
	})
}

func TestReceiverDropsAnIDRWhoseSPSWasLost(t *testing.T) {
	i, layer := newIngest(t, newTestParameters()), newScriptedLayer(t, videoSSRC)
	i.sendFrames(layer, 30, nil)
	i.sendFrames(layer, 1, dropFirstPacket)
	i.sendFrames(layer, 59, nil)
	i.requireFrames(media.FirstVideoTrack, [2]uint64{0, 29}, [2]uint64{60, 89})
}

func TestReceiverRejectsBFrames(t *testing.T) {
	i, layer := newIngest(t, newTestParameters()), newScriptedLayer(t, videoSSRC)
	i.sendFrames(layer, 2, nil)
	layer.editFrame = func([]byte) []byte { return []byte("\x00\x00\x00\x01\x01\x9e\x41\x79") } // The start of an x264 B slice.
	i.sendFrames(layer, 1, nil)
	if err := i.Err(); !errors.Is(err, ErrBFrames) || !strings.Contains(err.Error(), "-bf 0") {
		t.Errorf("Err = %v, expected ErrBFrames with the encoder setting", err)
	}
	i.requireFrames(media.FirstVideoTrack, [2]uint64{0, 1})
}

func TestPaddingLeavesNoGap(t *testing.T) {
	i, layer := newIngest(t, newTestParameters()), newScriptedLayer(t, videoSSRC)
	i.sendPackets(newScriptedLayer(t, 0).createPacket(nil))
	i.sendFrames(layer, 10, nil)
	for range 500 {
		i.sendPackets(layer.createPacket(nil))
		i.runFor(20 * millisecond)
	}
	layer.header.Timestamp += 900_000
	i.sendFrames(layer, 10, nil)
	i.requireFrames(media.FirstVideoTrack, [2]uint64{0, 19})
	if statistics := i.GetStatistics(); statistics.NACKCount+statistics.PLICount+statistics.UnknownPacketCount != 0 {
		t.Errorf("statistics = %+v, expected no NACK, PLI or unknown packet", statistics)
	}
}

func TestLossInOneSimulcastLayerLeavesTheOthersIntact(t *testing.T) {
	byRID, bySSRC := newTestParameters(), newTestParameters()
	byRID.RIDs = []string{"a", "b", "c"}
	bySSRC.SimulcastSSRCs, bySSRC.SimulcastRTXSSRCs = []uint32{101, 102, 103}, []uint32{201, 202, 203}
	for _, parameters := range []Parameters{byRID, bySSRC} {
		i, layers := newIngest(t, parameters), []*scriptedLayer{newScriptedLayer(t, 101), newScriptedLayer(t, 102), newScriptedLayer(t, 103)}
		for frameIndex := range 60 {
			for layerIndex, layer := range slices.Backward(layers) {
				packets := layer.packetizeFrame()
				switch {
				case frameIndex == 0: // Browsers omit the RID once the SSRC is acknowledged.
					setExtension(t, &packets[0].Header, 10, byRID.RIDs[layerIndex])
				case frameIndex == 10 && layerIndex == 0:
					packets = packets[1:]
				case frameIndex == 10 && layerIndex == 1:
					packets = append(packets[1:], convertToRTX(packets[0], 202))
					setExtension(t, &getLast(packets).Header, 11, "b")
				}
				i.sendPackets(packets...)
			}
			i.runFor(frameInterval)
		}
		i.requireFrames(1, [2]uint64{0, 9}, [2]uint64{30, 59})
		i.requireFrames(2, [2]uint64{0, 59})
		i.requireFrames(3, [2]uint64{0, 59})
	}
}

func TestNACKsAreSpacedByRTTAndBounded(t *testing.T) {
	const rtt = 300 * millisecond
	i, layer := newIngest(t, newTestParameters()), newScriptedLayer(t, videoSSRC)
	i.sendFrames(layer, 1, nil)
	repaired := layer.packetizeFrame()
	i.sendPackets(repaired[1:]...)
	i.runFor(rtt)
	i.sendPackets(convertToRTX(repaired[0], rtxSSRC))
	withheld := layer.packetizeFrame()
	i.sendPackets(withheld[1:]...)
	i.runFor(10 * time.Second)
	times := i.nackTimes[withheld[0].SequenceNumber]
	requireBetween(t, "NACK count", len(times), 3, 5)
	requireBetween(t, "age at the last NACK", getLast(times).Sub(times[0]), 0, repairTimeout)
	for index := 1; index < len(times); index++ {
		requireBetween(t, "NACK interval", times[index].Sub(times[index-1]), rtt, 3*rtt)
	}
	requireBetween(t, "reported loss", int(getLast(i.reports).TotalLost), 2, 2)
	i.requireFrames(media.FirstVideoTrack, [2]uint64{0, 1})
}

func TestKeyframeRequestsAreRateLimited(t *testing.T) {
	i := newIngest(t, newTestParameters())
	i.isKeyframeRequested = true
	i.sendFrames(newScriptedLayer(t, videoSSRC), 300, nil)
	requireBetween(t, "PLIs in 10 s", i.pliCounts[videoSSRC], 4, 5)
}

func TestLongGOPGetsAPLI(t *testing.T) {
	i, layer := newIngest(t, newTestParameters()), newScriptedLayer(t, videoSSRC)
	i.sendFrames(layer, 1, nil)
	layer.editFrame = func([]byte) []byte { return []byte("\x00\x00\x00\x01\x41\x9a\x80") } // The start of a P slice.
	i.sendFrames(layer, 85, nil)
	requireBetween(t, "PLIs before 3 s", i.pliCounts[videoSSRC], 0, 0)
	i.sendFrames(layer, 30, nil)
	requireBetween(t, "PLIs after 3 s", i.pliCounts[videoSSRC], 1, 1)
}

func TestReceiverFollowsANewSSRCAndASequenceJump(t *testing.T) {
	i, first, second := newIngest(t, newTestParameters()), newScriptedLayer(t, 77), newScriptedLayer(t, 78)
	i.sendFrames(first, 30, nil)
	first.header.SequenceNumber += 20_000
	first.header.Timestamp += 1 << 30
	i.sendFrames(first, 30, nil)
	i.runFor(time.Second)
	i.sendFrames(second, 10, nil)
	i.requireFrames(media.FirstVideoTrack, [2]uint64{0, 59}, [2]uint64{0, 9})
	for _, frame := range i.tracks[media.FirstVideoTrack] {
		requireBetween(t, "arrival minus capture time", frame.ArrivalTime.Sub(time.UnixMicro(frame.CaptureTime)).Abs(), 0, millisecond)
	}
}

func TestReceiverDropsAnOversizedFrame(t *testing.T) {
	i, layer := newIngest(t, newTestParameters()), newScriptedLayer(t, videoSSRC)
	i.sendFrames(layer, 29, nil)
	layer.editFrame = func(annexB []byte) []byte { return append(annexB, bytes.Repeat([]byte{7}, media.MaxFrameSize)...) }
	i.sendFrames(layer, 1, nil)
	layer.editFrame = nil
	i.sendFrames(layer, 5, nil)
	i.requireFrames(media.FirstVideoTrack, [2]uint64{0, 28}, [2]uint64{30, 34})
}

func TestCaptureTimeFollowsTheHostsSenderReports(t *testing.T) {
	const videoDelayFrames = 9 // 300 ms
	i, video := newIngest(t, newTestParameters()), newScriptedLayer(t, videoSSRC)
	audio := &scriptedLayer{header: rtp.Header{Version: 2, PayloadType: audioPayloadType, SSRC: audioSSRC}}
	var firstPackets []*rtp.Packet
	for frameIndex := range 120 {
		if frameIndex%30 == 29 {
			i.sendPackets(convertToRTX(firstPackets[len(firstPackets)-15], rtxSSRC)) // 500 ms old.
			hostTime := convertToNTP(i.now.Add(-1000 * time.Hour))
			i.HandleRTCP(i.now, marshalRTCP(t, &rtcp.SenderReport{SSRC: videoSSRC, NTPTime: hostTime, RTPTime: video.header.Timestamp + videoDelayFrames*3000},
				&rtcp.SenderReport{SSRC: audioSSRC, NTPTime: hostTime, RTPTime: audio.header.Timestamp}))
		}
		i.sendPackets(audio.createPacket([]byte{1}))
		audio.header.Timestamp += 1600
		if frameIndex >= videoDelayFrames {
			packets := video.packetizeFrame()
			firstPackets = append(firstPackets, packets[0])
			i.sendPackets(packets...)
		}
		i.runFor(frameInterval)
	}
	for index := 80; index < 110; index++ {
		requireBetween(t, "sync error", getCaptureInterval(i.tracks[media.AudioTrack][index], i.tracks[media.FirstVideoTrack][index]).Abs(), 0, millisecond)
	}
	for index, frame := range i.tracks[media.FirstVideoTrack][1:] {
		requireBetween(t, "capture time step", getCaptureInterval(i.tracks[media.FirstVideoTrack][index], frame), 16*millisecond, 34*millisecond)
	}
}

// FuzzReceiver reads its input as packets with a one-byte length prefix.
func FuzzReceiver(f *testing.F) {
	f.Add([]byte("\x0e\x80\x6f\x00\x01\x00\x00\x00\x01\x00\x00\x00\x0a\x01\x02" +
		"\x1e\x80\xea\x00\x01\x00\x00\x00\x01\x00\x00\x00\x14\x78\x00\x05\x67\x42\xe0\x1f\x80\x00\x02\x68\xc0\x00\x04\x65\x88\x80\x80" +
		"\x17\x90\xea\x00\x03\x00\x00\x00\x09\x00\x00\x00\x14\xbe\xde\x00\x01\x31\x00\x07\x00\x41\x9a\x80" +
		"\x11\x80\xeb\x00\x01\x00\x00\x00\x05\x00\x00\x00\x1e\x00\x02\x41\x9a\x80" +
		"\x1c\x80\xc8\x00\x06\x00\x00\x00\x14\x01\x02\x03\x04\x05\x06\x07\x08\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		i := newIngest(t, newTestParameters())
		for len(input) > 0 && len(input) > int(input[0]) {
			packet := input[1 : 1+int(input[0])]
			if input = input[1+len(packet):]; len(packet) > 1 && isRTCP(packet) {
				i.HandleRTCP(i.now, packet)
			} else {
				i.HandleRTP(i.now, packet)
			}
			i.runFor(100 * millisecond)
		}
		for _, frames := range i.tracks {
			for index, frame := range frames {
				if len(frame.Data) == 0 || index == 0 && !frame.Keyframe || index > 0 && frame.CaptureTime <= frames[index-1].CaptureTime {
					t.Fatalf("frame %d is empty, undecodable or out of order: %+v", index, frame)
				}
			}
		}
	})
}

package rtpmedia

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

const millisecond = time.Millisecond

var (
	standardShow = source.SyntheticOptions{Show: "high", MinKeyframeBytes: 50_000, MaxKeyframeBytes: 70_000}
	lowRendition = source.SyntheticOptions{Show: "low", Kbps: 300}
	cleanLink    = link.Parameters{RTT: 20 * millisecond, DownKbps: 30_000, BufferBytes: 200_000}
)

func marshalRTCP(t testing.TB, packets ...rtcp.Packet) []byte {
	t.Helper()
	compound, err := rtcp.Marshal(packets)
	if err != nil {
		t.Fatal(err)
	}
	return compound
}

func newParametersWithoutTransportCC() Parameters {
	parameters := newTestParameters()
	parameters.Extensions.TransportCC = 0
	return parameters
}

func TestViewerStartsAtCachedKeyframeAndCatchesUp(t *testing.T) {
	s := newSimulation(t, source.SyntheticOptions{GOP: 10 * time.Second})
	s.runFor(time.Second)
	joinTime := s.Now()
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.runFor(3 * time.Second)
	frames := s.verifyVideo()
	requireBetween(t, "first frame", frames[0].ArrivalTime.Sub(joinTime), 0, 100*millisecond)
	requireBetween(t, "frame count", len(frames), 119, 120)
	requireBetween(t, "live delay after 1 s", frames[60].getLiveDelay(), 0, 20*millisecond)
	requireBetween(t, "sync error", s.getSyncError().Abs(), 0, 10*millisecond)
	for _, frame := range frames {
		presentationOffset := time.Duration(frame.Timestamp-frames[0].Timestamp) * time.Second / 90_000
		requireBetween(t, "apparent jitter", (frame.ArrivalTime.Sub(frames[0].ArrivalTime) - presentationOffset).Abs(), 0, 80*millisecond)
	}
}

func TestLargeBacklogWaitsForTheNextKeyframe(t *testing.T) {
	s := newSimulation(t, source.SyntheticOptions{Kbps: 8000, GOP: 10 * time.Second})
	s.runFor(6 * time.Second)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.runFor(5 * time.Second)
	if frames := s.verifyVideo(); frames[0].info.FrameNumber != 0 || frames[1].info.FrameNumber != 300 {
		t.Errorf("first frame numbers are %d and %d, expected 0 and 300", frames[0].info.FrameNumber, frames[1].info.FrameNumber)
	}
}

func TestFirstViewerOfARelayGetsRealTimeTimestamps(t *testing.T) {
	s := newSimulation(t, source.SyntheticOptions{GOP: 10 * time.Second})
	s.AdvanceTime(3 * time.Second) // The parent then delivers 3 s of frames in a burst.
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.runFor(5 * time.Second)
	frames := s.verifyVideo()
	requireBetween(t, "frame count", len(frames), 239, 240)
	requireBetween(t, "timestamp span", time.Duration(getLast(frames).Timestamp-frames[0].Timestamp)*time.Second/90_000, 4800*millisecond, 5200*millisecond)
	requireBetween(t, "sync error", s.getSyncError().Abs(), 0, 10*millisecond)
}

func TestTracksDoNotWaitForEachOther(t *testing.T) {
	for silentTrack, expectedCounts := range [][2]int{{0, 30}, {50, 0}} {
		s := newSimulation(t, standardShow)
		s.tracks[silentTrack].isSilent = true
		s.joinViewer(newTestParameters(), cleanLink, 1)
		s.runFor(time.Second)
		if counts := [2]int{len(s.received.tracks[0]), len(s.received.tracks[1])}; counts != expectedCounts {
			t.Errorf("audio and video frame counts = %v, expected %v", counts, expectedCounts)
		}
	}
}

func TestSyncSurvivesDelayedVideo(t *testing.T) {
	s := newSimulation(t, standardShow)
	s.tracks[1].delay = 300 * millisecond
	s.runFor(1500 * millisecond)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.runFor(4 * time.Second)
	requireBetween(t, "sync error", s.getSyncError().Abs(), 0, 10*millisecond)
}

func TestHostReconnectKeepsTheViewersTimeline(t *testing.T) {
	for _, clockOffset := range []time.Duration{-time.Hour, 0, time.Hour} {
		s := newSimulation(t, standardShow)
		s.joinViewer(newTestParameters(), cleanLink, 1)
		s.runFor(time.Second)
		frameCount := len(s.verifyVideo())
		s.AdvanceTime(2 * time.Second)
		s.clockOffset = clockOffset
		s.startGeneration()
		s.runFor(3 * time.Second)
		frames := s.verifyVideo()
		requireBetween(t, "frames after the reconnect", len(frames)-frameCount, 90, 90)
		requireBetween(t, "timestamp step", int(frames[frameCount].Timestamp-frames[frameCount-1].Timestamp), 180_000, 186_000)
		requireBetween(t, "NACK count", s.receiver.GetStatistics().NACKCount, 0, 0)
		requireBetween(t, "sync error", s.getSyncError().Abs(), 0, 10*millisecond)
	}
}

func TestPausedViewerResumesAtAKeyframeWithoutASequenceGap(t *testing.T) {
	s := newSimulation(t, standardShow)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.runFor(time.Second)
	s.isSenderPaused = true
	s.runFor(200 * time.Second) // More than 40,000 packets.
	frameCount := len(s.verifyVideo())
	s.isSenderPaused = false
	s.runFor(2 * time.Second)
	frames := s.verifyVideo()
	requireBetween(t, "timestamp step in seconds", float64(frames[frameCount].Timestamp-frames[frameCount-1].Timestamp)/90_000, 200, 200.1)
	requireBetween(t, "NACK count", s.receiver.GetStatistics().NACKCount, 0, 0)
	requireBetween(t, "live delay", getLast(frames).getLiveDelay(), 0, 50*millisecond)
}

func TestViewerRecoversFromAnOutageWithoutANewKeyframe(t *testing.T) {
	for _, outage := range []time.Duration{300 * millisecond, time.Second, 1400 * millisecond, 1600 * millisecond, 4 * time.Second} {
		for _, variant := range []string{"same path", "new path", "no audio"} {
			s := newSimulation(t, source.SyntheticOptions{GOP: 10 * time.Second})
			s.tracks[0].isSilent = variant == "no audio"
			s.joinViewer(newTestParameters(), cleanLink, 1)
			s.runFor(time.Second)
			s.shouldDrop = func([]byte) bool { return true }
			s.runFor(outage)
			frameCount, returnTime := len(s.verifyVideo()), s.Now()
			if s.shouldDrop = nil; variant == "new path" {
				s.sender.HandlePathChange(s.Now())
			}
			s.runFor(4 * time.Second)
			frames := s.verifyVideo()
			requireBetween(t, "live delay after an outage of "+outage.String(), s.Now().Sub(getLast(frames).info.CaptureTime), 0, 100*millisecond)
			requireBetween(t, "recovery after an outage of "+outage.String(), frames[min(frameCount, len(frames)-1)].ArrivalTime.Sub(returnTime), 0, 250*millisecond)
		}
	}
}

func TestViewerOfAnEmptyCacheRequestsNoKeyframe(t *testing.T) {
	stream := media.NewStream()
	NewSender(testStartTime, newTestParameters(), stream).Poll(testStartTime, newPlaintextWriter(t, nil))
	if stream.TakeKeyframeRequest(media.FirstVideoTrack) {
		t.Error("the first viewer of a relay requested a keyframe")
	}
}

func TestLossAtTheStartIsRepaired(t *testing.T) {
	for _, lostCount := range []int{1, 2, 10, 60, 100} {
		s := newSimulation(t, source.SyntheticOptions{GOP: 10 * time.Second})
		s.runFor(time.Second)
		packetCount := 0
		s.shouldDrop = func([]byte) bool { packetCount++; return packetCount <= lostCount }
		s.joinViewer(newTestParameters(), cleanLink, 1)
		s.runFor(400 * millisecond)
		s.verifyVideo()
	}
}

func TestViewerWithoutRTXGetsNoResend(t *testing.T) {
	s, parameters, lossyLink := newSimulation(t, standardShow), newTestParameters(), cleanLink
	parameters.Video.RTXPayloadType, lossyLink.LossPercent = 0, 0.5
	s.joinViewer(parameters, lossyLink, 1)
	s.runFor(20 * time.Second)
	s.verifyVideo()
	if statistics := s.sender.GetStatistics(); statistics.NACKCount == 0 || statistics.RepairCount != 0 || statistics.ReportedLossCount == 0 {
		t.Errorf("statistics = %+v, expected NACKs, reported loss and no repair", statistics)
	}
}

func TestWeakLinkKeepsAudioAndGetsDecodableVideo(t *testing.T) {
	for name, parameters := range map[string]Parameters{"transport-cc": newTestParameters(), "reports": newParametersWithoutTransportCC()} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, standardShow)
			s.joinViewer(parameters, link.Parameters{RTT: 80 * millisecond, DownKbps: 1000, BufferBytes: 60_000}, 1)
			s.runFor(10 * time.Second)
			audioCount, videoCount := len(s.received.tracks[media.AudioTrack]), len(s.received.tracks[media.FirstVideoTrack])
			s.runFor(20 * time.Second)
			frames := s.verifyVideo()[videoCount:]
			requireBetween(t, "audio frames of 1,000", len(s.received.tracks[media.AudioTrack])-audioCount, 950, 1025)
			requireBetween(t, "video frames of 600", len(frames), 120, 300)
			for _, frame := range frames {
				requireBetween(t, "live delay", frame.getLiveDelay(), 0, 3*time.Second)
			}
		})
	}
}

func TestRenditionFollowsTheLink(t *testing.T) {
	s := newSimulation(t, standardShow, lowRendition)
	s.tracks[1].delay = 100 * millisecond
	s.runFor(time.Second)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	for _, phase := range []struct {
		kbps         float64
		expectedShow string
	}{{30_000, "high"}, {800, "low"}, {30_000, "high"}} {
		s.pipe = link.NewPipe[struct{}](s.Now(), link.Parameters{RTT: 40 * millisecond, DownKbps: phase.kbps, BufferBytes: 100_000}, 1)
		s.runFor(10 * time.Second)
		frameCount := len(s.verifyVideo())
		s.runFor(10 * time.Second)
		frames := s.verifyVideo()[frameCount:]
		matchingCount := len(slices.DeleteFunc(frames, func(frame viewedFrame) bool { return frame.info.Show != phase.expectedShow }))
		requireBetween(t, "frames of rendition "+phase.expectedShow, matchingCount, 298, 302)
	}
	requireBetween(t, "switch count", s.sender.GetStatistics().SwitchCount, 2, 2)
	frames := s.verifyVideo()
	for index := len(frames) - 550; index < len(frames); index++ {
		requireBetween(t, "gap around the upgrade", frames[index].ArrivalTime.Sub(frames[index-1].ArrivalTime), 0, 200*millisecond)
	}
}

func TestViewerLeavesARenditionThatStopped(t *testing.T) {
	s := newSimulation(t, standardShow, lowRendition)
	s.runFor(time.Second)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.runFor(1500 * millisecond)
	s.tracks[1].isSilent = true
	s.runFor(2 * time.Second)
	if last := getLast(s.verifyVideo()); last.info.Show != "low" || last.getLiveDelay() > 100*millisecond {
		t.Errorf("last frame is %+v with live delay %v, expected the low rendition", last.info, last.getLiveDelay())
	}
}

func TestNACKStormStaysWithinTheBudget(t *testing.T) {
	s := newSimulation(t, lowRendition)
	s.joinViewer(newTestParameters(), link.Parameters{RTT: 100 * millisecond, DownKbps: 500, BufferBytes: 60_000}, 1)
	s.runFor(5 * time.Second)
	repairBytes, repairTimes := 0, map[uint16]time.Time{}
	s.shouldDrop = func(data []byte) bool {
		if packet := new(rtp.Packet); !isRTCP(data) && packet.Unmarshal(data) == nil && packet.SSRC == rtxSSRC {
			sequenceNumber := binary.BigEndian.Uint16(packet.Payload)
			if interval := s.Now().Sub(repairTimes[sequenceNumber]); interval < 100*millisecond {
				t.Fatalf("packet %d was repaired twice in %v", sequenceNumber, interval)
			}
			repairBytes, repairTimes[sequenceNumber] = repairBytes+len(packet.Payload), s.Now()
		}
		return false
	}
	for range 500 {
		sequenceNumbers := make([]uint16, 100)
		for index := range sequenceNumbers {
			sequenceNumbers[index] = s.sender.GetStatistics().NextSequenceNumber - 100 + uint16(index)
		}
		s.sender.HandleRTCP(s.Now(), marshalRTCP(t, &rtcp.TransportLayerNack{MediaSSRC: videoSSRC, Nacks: rtcp.NackPairsFromSequenceNumbers(sequenceNumbers)}))
		s.runFor(20 * millisecond)
	}
	requireBetween(t, "repair bytes", repairBytes, 1, repairBurstSize+200_000)
	requireBetween(t, "audio frames of 750", len(s.received.tracks[media.AudioTrack]), 715, 750)
}

func TestKeyframesPassAShallowQueue(t *testing.T) {
	s := newSimulation(t, source.SyntheticOptions{MinKeyframeBytes: 50_000})
	s.joinViewer(newTestParameters(), link.Parameters{RTT: 40 * millisecond, DownKbps: 5000, BufferBytes: 20 * 1260}, 1)
	s.runFor(20 * time.Second)
	requireBetween(t, "video frames of 600", len(s.verifyVideo()), 598, 600)
	requireBetween(t, "NACK count", s.receiver.GetStatistics().NACKCount, 0, 0)
}

func TestPlayoutDelayCoversTheKeyframeTransfer(t *testing.T) {
	s := newSimulation(t, source.SyntheticOptions{Kbps: 840, MinKeyframeBytes: 150_000})
	var extension rtp.PlayoutDelayExtension
	s.shouldDrop = func(data []byte) bool {
		if packet := new(rtp.Packet); !isRTCP(data) && packet.Unmarshal(data) == nil && packet.SSRC == videoSSRC {
			if err := extension.Unmarshal(packet.GetExtension(5)); err != nil {
				t.Fatal(err)
			}
		}
		return false
	}
	s.joinViewer(newTestParameters(), link.Parameters{RTT: 40 * millisecond, DownKbps: 4000, BufferBytes: 300_000}, 1)
	s.runFor(9 * time.Second)
	requireBetween(t, "minimum playout delay", time.Duration(extension.MinDelay)*10*millisecond, 290*millisecond, 400*millisecond)
}

func TestViewerPLIBecomesOneKeyframeRequest(t *testing.T) {
	s := newSimulation(t, standardShow)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.runFor(time.Second)
	for range 100 {
		s.sender.HandleRTCP(s.Now(), marshalRTCP(t, &rtcp.PictureLossIndication{MediaSSRC: videoSSRC}))
	}
	if first, second := s.stream.TakeKeyframeRequest(media.FirstVideoTrack), s.stream.TakeKeyframeRequest(media.FirstVideoTrack); !first || second {
		t.Errorf("TakeKeyframeRequest = %v, then %v; expected true, then false", first, second)
	}
}

func TestSenderDoesNotAllocatePerPacket(t *testing.T) {
	s := newSimulation(t, standardShow)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.runFor(4050 * millisecond)
	s.isSenderPaused = true
	s.runFor(450 * millisecond)
	for position := s.sender.cursor.last.Position; s.stream.GetFrame(media.FirstVideoTrack, position) != nil; position++ {
		frame := s.stream.GetFrame(media.FirstVideoTrack, position)
		frame.RTPPayloads.GetPayloads(frame, s.sender.packetize) // Another viewer did this.
	}
	before := s.sender.GetStatistics()
	nack := marshalRTCP(t, &rtcp.TransportLayerNack{MediaSSRC: videoSSRC, Nacks: []rtcp.NackPair{{PacketID: before.NextSequenceNumber - 1}}})
	s.downlink.sendPacket = func([]byte) {}
	allocationCount := testing.AllocsPerRun(10, func() {
		s.AdvanceTime(5 * millisecond)
		s.sender.HandleRTCP(s.Now(), nack)
		s.sender.Poll(s.Now(), s.downlink)
	})
	requireBetween(t, "allocations per Poll", allocationCount, 0, 0)
	requireBetween(t, "packet count", s.sender.GetStatistics().PacketCount-before.PacketCount, 60, 200)
}

func FuzzSenderRTCP(f *testing.F) {
	f.Add(marshalRTCP(f, &rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: videoSSRC, FractionLost: 99, LastSenderReport: 1}}},
		&rtcp.TransportLayerNack{MediaSSRC: videoSSRC, Nacks: []rtcp.NackPair{{PacketID: 65_500, LostPackets: 7}}}))
	f.Add([]byte("\x8f\xcd\x00\x06\x00\x00\x00\x01\x00\x00\x00\x14\x00\x01\x00\x06\x00\x00\x01\x00\x20\x06\x01\x02\x03\x04\x05\x06"))
	f.Fuzz(func(t *testing.T, compound []byte) {
		s := newSimulation(t, lowRendition)
		s.joinViewer(newTestParameters(), cleanLink, 1)
		for range 8 {
			s.runFor(40 * millisecond)
			s.sender.HandleRTCP(s.Now(), compound)
		}
		s.verifyVideo()
	})
}

func TestFirstKeyframeIsRepeatedOnlyAtAHighRTT(t *testing.T) {
	for rtt, expectedCount := range map[time.Duration]uint64{50 * millisecond: 1, 200 * millisecond: 1 + maxRepeatCount} {
		s := newSimulation(t, source.SyntheticOptions{MinKeyframeBytes: 100_000, MaxKeyframeBytes: 100_000})
		s.runFor(time.Second)
		s.joinViewer(newTestParameters(), link.Parameters{RTT: rtt}, 1)
		s.sender.SetInitialRTT(rtt)
		s.runFor(4 * time.Second)
		requireBetween(t, "repair count", s.sender.GetStatistics().RepairCount, expectedCount, expectedCount)
		requireBetween(t, "live delay", getLast(s.verifyVideo()).getLiveDelay(), 0, rtt)
	}
}

func TestShortLosslessPathGetsNoRTXInTheFirst200Milliseconds(t *testing.T) {
	s := newSimulation(t, standardShow)
	s.runFor(time.Second)
	rtxCount := 0
	s.shouldDrop = func(packet []byte) bool {
		if !isRTCP(packet) && binary.BigEndian.Uint32(packet[8:]) == rtxSSRC {
			rtxCount++
		}
		return false
	}
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.sender.SetInitialRTT(cleanLink.RTT)
	s.runFor(200 * millisecond)
	requireBetween(t, "RTX packet count after 200 ms", rtxCount, 0, 0)
	s.runFor(100 * millisecond)
	requireBetween(t, "RTX packet count after 300 ms", rtxCount, 1, 1)
}

func TestEarlyPLIRepeatsTheFirstPacketsInOrder(t *testing.T) {
	for delay, expected := range map[time.Duration][]uint16{
		100 * millisecond: {65_500, 65_501, 65_502, 65_503},
		3 * time.Second:   nil,
	} {
		s := newSimulation(t, standardShow)
		s.runFor(time.Second)
		s.joinViewer(newTestParameters(), cleanLink, 1)
		s.runFor(delay)
		var repeated []uint16
		s.shouldDrop = func(data []byte) bool {
			var packet rtp.Packet
			if !isRTCP(data) && packet.Unmarshal(data) == nil && packet.SSRC == rtxSSRC {
				repeated = append(repeated, binary.BigEndian.Uint16(packet.Payload))
			}
			return false
		}
		request, _ := (&rtcp.PictureLossIndication{MediaSSRC: videoSSRC}).Marshal()
		s.sender.HandleRTCP(s.Now(), request)
		s.runFor(80 * millisecond)
		if !slices.Equal(repeated, expected) {
			t.Errorf("a PLI after %v repeated %v, expected %v", delay, repeated, expected)
		}
	}
}

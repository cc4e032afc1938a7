package rtpmedia

import (
	"bytes"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

func TestOriginGetsThePublishersFirstAudioPackets(t *testing.T) {
	const packetCount, packetIntervalMs, oneWayMs, lostMs = 40, 20, 30, 1 << 20
	for name, test := range map[string]struct {
		// The first batchSize frames are ready at once. The first delayedCount packets take delayMs longer.
		batchSize, delayedCount, delayMs int
		maxStartMs                       int
	}{
		"in order":          {1, 0, 0, oneWayMs},
		"late first poll":   {5, 0, 0, oneWayMs},
		"reordered":         {1, 2, 45, oneWayMs + 45},
		"first packet lost": {1, 1, lostMs, 3*oneWayMs + packetIntervalMs},
		"first 20 are lost": {1, 20, lostMs, 3*oneWayMs + 20*packetIntervalMs},
	} {
		t.Run(name, func(t *testing.T) {
			parameters := Parameters{Audio: newTestParameters().Audio}
			parameters.Audio.NACK, parameters.Audio.RTXPayloadType, parameters.Audio.RTXSSRC = true, audioPayloadType+1, audioSSRC+100
			var received frameRecorder
			stream, now, elapsedMs, sentCount := media.NewStream(), testStartTime, 0, 0
			sender := NewHostSender(now, parameters, stream, HostOptions{MaxPacketSize: 1200})
			repairer, receiver := NewAudioRepairer(parameters.Audio), NewHostReceiver(now, parameters, &received)
			arrivals := map[int][]func(){}
			uplink := newPlaintextWriter(t, func(packet []byte) {
				copied, arrivalMs := bytes.Clone(packet), elapsedMs+oneWayMs
				if copied[1]&0x7f == audioPayloadType {
					if sentCount++; sentCount <= test.delayedCount {
						arrivalMs += test.delayMs
					}
				} else if copied[1]&0x7f != parameters.Audio.RTXPayloadType {
					return // A sender report.
				}
				arrivals[arrivalMs] = append(arrivals[arrivalMs], func() { receiver.HandleRTP(now, copied) })
			})
			downlink := newPlaintextWriter(t, func(packet []byte) {
				copied := bytes.Clone(packet)
				arrivals[elapsedMs+oneWayMs] = append(arrivals[elapsedMs+oneWayMs], func() { repairer.HandleRTCP(copied) })
			})
			for index := 0; elapsedMs < 2*packetCount*packetIntervalMs; elapsedMs++ {
				now = testStartTime.Add(time.Duration(elapsedMs) * time.Millisecond)
				for _, deliver := range arrivals[elapsedMs] {
					deliver()
				}
				for ; index < min(test.batchSize+elapsedMs/packetIntervalMs, packetCount); index++ {
					captureTime := testStartTime.Add(time.Duration((index-test.batchSize)*packetIntervalMs) * time.Millisecond)
					stream.Append(&media.Frame{
						Keyframe: true, Generation: 1, Position: media.Position(index + 1), Data: []byte{byte(index)},
						Timestamp: uint32(960 * index), CaptureTime: captureTime.UnixMicro(), ArrivalTime: now,
					})
				}
				repairer.StartPoll(uplink)
				sender.Poll(now, repairer)
				receiver.Poll(now, downlink)
			}
			frames := received.tracks[media.AudioTrack]
			if len(frames) != packetCount || frames[0].Data[0] != 0 {
				t.Fatalf("%d of %d packets, starting at %d", len(frames), packetCount, frames[0].Data[0])
			}
			requireBetween(t, "start", frames[0].ArrivalTime.Sub(testStartTime), 0, time.Duration(test.maxStartMs)*time.Millisecond)
		})
	}
}

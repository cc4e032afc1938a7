package rtpmedia

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport"
)

const sentAudioCount = 3000

// sendAudioOverLossyUplink returns what arrives of sentAudioCount packets, at 2% loss each way and a 60 ms round trip.
func sendAudioOverLossyUplink(t *testing.T, relay, host TrackParameters) []*media.Frame {
	const oneWayMs, packetIntervalMs, lossRatio = 30, 20, 0.02
	var received frameRecorder
	receiver := NewReceiver(testStartTime, Parameters{Audio: relay}, &received)
	repairer := NewAudioRepairer(host)
	random := rand.New(rand.NewPCG(1, 0))
	arrivals := map[int][]func(){}
	now, elapsedMs := testStartTime, 0
	newLink := func(deliver func([]byte)) *plaintextWriter {
		return newPlaintextWriter(t, func(packet []byte) {
			if copied := bytes.Clone(packet); random.Float64() >= lossRatio {
				arrivals[elapsedMs+oneWayMs] = append(arrivals[elapsedMs+oneWayMs], func() { deliver(copied) })
			}
		})
	}
	uplink := newLink(func(packet []byte) { receiver.HandleRTP(now, packet) })
	downlink := newLink(repairer.HandleRTCP)
	for ; elapsedMs < (sentAudioCount+50)*packetIntervalMs; elapsedMs++ {
		now = testStartTime.Add(time.Duration(elapsedMs) * time.Millisecond)
		for _, deliver := range arrivals[elapsedMs] {
			deliver()
		}
		repairer.StartPoll(uplink)
		if index := uint32(elapsedMs / packetIntervalMs); elapsedMs%packetIntervalMs == 0 && index < sentAudioCount {
			header := transport.RTPHeader{SSRC: host.SSRC, PayloadType: host.PayloadType, Timestamp: 960 * index}
			repairer.WriteRTP(header, binary.BigEndian.AppendUint32(nil, index))
		}
		receiver.Poll(now, downlink)
	}
	return received.tracks[media.AudioTrack]
}

func TestLostAudioOfAHostIsRepaired(t *testing.T) {
	withoutRTX := newTestParameters().Audio
	withRTX := withoutRTX
	withRTX.NACK = true
	withRTX.RTXPayloadType = audioPayloadType + 1
	withRTX.RTXSSRC = audioSSRC + 100
	for name, test := range map[string]struct {
		host               TrackParameters
		minCount, maxCount int
	}{
		"host retransmits":   {withRTX, sentAudioCount - 1, sentAudioCount},
		"host ignores NACKs": {withoutRTX, sentAudioCount * 97 / 100, sentAudioCount * 99 / 100},
	} {
		frames := sendAudioOverLossyUplink(t, withRTX, test.host)
		requireBetween(t, name+": frame count", len(frames), test.minCount, test.maxCount)
		previousIndex := -1
		for _, frame := range frames {
			index := int(binary.BigEndian.Uint32(frame.Data))
			sendTime := testStartTime.Add(time.Duration(index) * 20 * time.Millisecond)
			requireBetween(t, name+": index", index, previousIndex+1, sentAudioCount)
			requireBetween(t, name+": delay", frame.ArrivalTime.Sub(sendTime), 0, 500*time.Millisecond)
			previousIndex = index
		}
	}
}

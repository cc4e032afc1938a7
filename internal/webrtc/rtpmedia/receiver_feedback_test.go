package rtpmedia

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
)

// newFFmpegParameters returns what ffmpeg negotiates: NACK, RTX and reduced-size RTCP, but no PLI.
func newFFmpegParameters() Parameters {
	parameters := newTestParameters()
	parameters.Video.PLI = false
	parameters.ReducedSizeRTCP = true
	return parameters
}

func TestNACKIsAloneOnlyWithReducedSizeRTCP(t *testing.T) {
	for expectedType, parameters := range map[rtcp.PacketType]Parameters{
		rtcp.TypeTransportSpecificFeedback: newFFmpegParameters(),
		rtcp.TypeReceiverReport:            newTestParameters(),
	} {
		i, layer := newIngest(t, parameters), newScriptedLayer(t, videoSSRC)
		i.sendFrames(layer, 1, nil)
		var firstTypes []rtcp.PacketType
		i.writer = newPlaintextWriter(t, func(compound []byte) {
			firstTypes = append(firstTypes, rtcp.PacketType(compound[1]))
		})
		i.sendPackets(layer.packetizeFrame()[1:]...)
		if len(firstTypes) != 1 || firstTypes[0] != expectedType {
			t.Errorf("datagrams start with %v, expected one that starts with %v", firstTypes, expectedType)
		}
	}
}

func TestRetriesAreDoubledWithoutPLI(t *testing.T) {
	i, layer := newIngest(t, newFFmpegParameters()), newScriptedLayer(t, videoSSRC)
	i.sendFrames(layer, 1, nil)
	packets := layer.packetizeFrame()
	i.sendPackets(packets[1:]...)
	requireBetween(t, "NACKs at once", len(i.nackTimes[packets[0].SequenceNumber]), 1, 1)
	i.runFor(2 * defaultRTT)
	requireBetween(t, "NACKs after one retry", len(i.nackTimes[packets[0].SequenceNumber]), 3, 3)
}

func TestReportsAreRarerThanFrames(t *testing.T) {
	i, layer := newIngest(t, newFFmpegParameters()), newScriptedLayer(t, videoSSRC)
	datagramCount := 0
	i.writer = newPlaintextWriter(t, func([]byte) { datagramCount++ })
	for range 10 {
		i.sendPackets(layer.packetizeFrame()...)
		i.runFor(2 * time.Second)
	}
	requireBetween(t, "datagrams for 10 frames", datagramCount, 1, 5)
}

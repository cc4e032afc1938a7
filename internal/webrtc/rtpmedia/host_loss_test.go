package rtpmedia

import (
	"testing"

	"github.com/pion/rtp"

	"github.com/liverelay/liverelay/internal/media"
)

// The repair takes 600 ms, as after two lost retransmissions and a delay on either side.
func TestOriginWaitsForARepairBeforeAKeyframe(t *testing.T) {
	i, layer := newIngest(t, newTestParameters()), newScriptedLayer(t, videoSSRC)
	i.Receiver = NewHostReceiver(i.now, newTestParameters(), &i.frameRecorder)
	i.sendFrames(layer, 25, nil)
	var lost *rtp.Packet
	i.sendFrames(layer, 1, func(packets []*rtp.Packet) []*rtp.Packet {
		lost = packets[0]
		return packets[1:]
	})
	i.sendFrames(layer, 17, nil)
	i.sendPackets(convertToRTX(lost, rtxSSRC))
	i.sendFrames(layer, 7, nil)
	i.requireFrames(media.FirstVideoTrack, [2]uint64{0, 49})
}

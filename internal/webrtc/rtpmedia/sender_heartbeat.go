package rtpmedia

import (
	"time"

	"github.com/liverelay/liverelay/internal/transport"
)

// heartbeatInterval allows for two lost packets in the 2 s after which a player reports the host's absence.
const heartbeatInterval = 500 * time.Millisecond

// writeHeartbeat sends an empty RTX packet if the host sends video that the viewer does not get. A player counts it
// as video, and so does not take its own slow link for the host's absence, or for a camera that is off.
func (s *Sender) writeHeartbeat(now time.Duration, writer transport.PacketWriter) {
	if s.cursor.last == nil || s.rtx.payloadType == 0 {
		return
	}
	latest := s.stream.GetLatest(s.cursor.last.Track)
	if latest != nil && min(latest.ArrivalTime.Sub(s.startTime), now)-s.lastVideoTime >= heartbeatInterval {
		s.writePacket(now, writer, &s.rtx, transport.RTPHeader{Timestamp: s.videoTimestamp}, nil)
	}
}

package rtpmedia

import (
	"encoding/binary"
	"time"

	"github.com/pion/rtcp"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport"
)

// A publisher announces a layer's pause with an RTCP APP packet (RFC 3550, section 6.7) from the layer's SSRC, which other
// servers ignore. The layer's next keyframe ends the pause.
const (
	pauseNoticeName = "PAUS"
	// The notice is repeated against loss, until relays would have found the layer stopped by themselves.
	pauseNoticeInterval = 100 * time.Millisecond
	pauseNoticeDuration = time.Second
)

// PauseSink is a Sink that is told when the publisher pauses a layer.
type PauseSink interface{ WithdrawRendition(media.Track) }

// AnnouncePause must precede each Poll while the Sender's layer is paused.
func (s *Sender) AnnouncePause(wallTime time.Time, writer transport.PacketWriter) {
	now := wallTime.Sub(s.startTime)
	if s.video.packetCount > 0 && now >= s.nextPauseNoticeTime && now-s.lastVideoTime < pauseNoticeDuration && writer.IsValidated() {
		s.nextPauseNoticeTime = now + pauseNoticeInterval
		writeCompound(writer, &rtcp.ReceiverReport{SSRC: s.video.ssrc}, &rtcp.ApplicationDefined{SSRC: s.video.ssrc, Name: pauseNoticeName})
	}
}

// handleApplicationPacket takes the body of an APP packet.
func (r *Receiver) handleApplicationPacket(body []byte) {
	sink, ok := r.sink.(PauseSink)
	if !ok || len(body) < ssrcSize || string(body[ssrcSize:]) != pauseNoticeName {
		return
	}
	for _, stream := range r.videoStreams {
		if stream.ssrc == binary.BigEndian.Uint32(body) {
			sink.WithdrawRendition(stream.track)
		}
	}
}

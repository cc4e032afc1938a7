package publisher

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

const (
	// ssrcsPerLayer counts the video SSRC and its RTX SSRC.
	ssrcsPerLayer = 2
	// maxSourceLag is the pause of this process after which a source restarts instead of catching up.
	maxSourceLag = rtpmedia.MaxHostBacklog
)

type layer struct {
	source source.Source
	stream *media.Stream
}

// layerSet is the transport.Endpoint of a host: one source and one sender per accepted layer.
type layerSet struct {
	options    Options
	parameters rtpmedia.Parameters
	// layers is empty, and audio nil, until the first Poll.
	layers []layer
	audio  *rtpmedia.AudioRepairer
	// senders is parallel to layers.
	senders []*rtpmedia.Sender
}

func (*layerSet) HandleRTP(time.Time, []byte) {}

func (s *layerSet) HandleRTCP(now time.Time, packet []byte) {
	if s.audio != nil {
		s.audio.HandleRTCP(packet)
	}
	for _, sender := range s.senders {
		sender.HandleRTCP(now, packet)
	}
}

func (s *layerSet) Poll(now time.Time, writer transport.PacketWriter) (deadline time.Time) {
	if len(s.layers) == 0 {
		s.startLayers(now)
	}
	s.audio.StartPoll(writer)
	for _, layer := range s.layers {
		deadline = transport.PickEarlier(deadline, layer.captureFrames(now))
	}
	return transport.PickEarlier(deadline, rtpmedia.PollHostLayers(now, s.audio, s.senders))
}

func (s *layerSet) startLayers(now time.Time) {
	s.audio = rtpmedia.NewAudioRepairer(s.parameters.Audio)
	parameters, rids := s.parameters, s.parameters.RIDs
	if len(rids) == 0 {
		rids = []string{""}
	}
	for index, rid := range rids {
		stream := media.NewStream()
		sender := rtpmedia.NewHostSender(now, parameters, stream, rtpmedia.HostOptions{MaxPacketSize: s.options.PacketBytes, RID: rid})
		s.options.Sources[index].Restart(now)
		s.layers = append(s.layers, layer{s.options.Sources[index], stream})
		s.senders = append(s.senders, sender)
		// The first layer's sender owns the audio and the transport-wide sequence numbers.
		parameters.Audio.Enabled, parameters.Video.TransportCC = false, false
		parameters.Video.SSRC += ssrcsPerLayer
		parameters.Video.RTXSSRC += ssrcsPerLayer
	}
}

// captureFrames moves the frames that are due into the stream, and returns the next capture time.
func (l layer) captureFrames(now time.Time) time.Time {
	if l.stream.TakeKeyframeRequest(media.FirstVideoTrack) {
		l.source.RequestKeyframe()
	}
	for hasRestarted := false; ; {
		frame, next := l.source.ReadFrame(now)
		if frame == nil {
			return next
		}
		if !hasRestarted && now.Sub(frame.ArrivalTime) > maxSourceLag {
			l.source.Restart(now)
			hasRestarted = true
			continue
		}
		frame.Generation, frame.Position = 1, 1
		if latest := l.stream.GetLatest(frame.Track); latest != nil {
			frame.Position = latest.Position + 1
		}
		l.stream.Append(frame)
	}
}

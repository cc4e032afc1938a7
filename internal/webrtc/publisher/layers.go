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
	// backlog is nil without a RateController.
	backlog *videoBacklog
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
	if controller := s.options.RateController; controller != nil && len(s.senders) > 0 {
		path := s.senders[0].GetPath()
		controller.recordFeedback(now, uplinkReport{path.Delivery(), path.QueueDelay(), s.sumTotals()})
	}
}

// HandlePathChange implements transport.PathObserver.
func (s *layerSet) HandlePathChange(now time.Time) {
	for _, sender := range s.senders {
		sender.HandlePathChange(now)
	}
	if controller := s.options.RateController; controller != nil {
		controller.resetPath()
	}
}

func (s *layerSet) sumTotals() (totals sentTotals) {
	for _, sender := range s.senders {
		statistics := sender.GetStatistics()
		totals.byteCount += statistics.ByteCount
		totals.packetCount += statistics.PacketCount
		totals.repairCount += statistics.RepairCount
	}
	return totals
}

func (s *layerSet) Poll(now time.Time, writer transport.PacketWriter) (deadline time.Time) {
	if len(s.layers) == 0 {
		s.startLayers(now)
	}
	s.audio.IsRedundant = s.options.IsInConversation != nil && s.options.IsInConversation()
	s.audio.StartPoll(writer)
	for _, layer := range s.layers {
		deadline = transport.PickEarlier(deadline, layer.captureFrames(now))
	}
	if s.options.RateController != nil {
		return transport.PickEarlier(deadline, s.pollAdaptiveLayers(now))
	}
	return transport.PickEarlier(deadline, rtpmedia.PollHostLayers(now, s.audio, s.senders))
}

// pollAdaptiveLayers keeps one frame ahead of each sender. The others stay in the backlog, where they can be discarded.
func (s *layerSet) pollAdaptiveLayers(now time.Time) (deadline time.Time) {
	controller := s.options.RateController
	var backlogDelay time.Duration
	for _, layer := range s.layers {
		backlogDelay = max(backlogDelay, layer.backlog.discardLateFrames(now))
	}
	controller.updateTarget(now, backlogDelay, s.layers[0].stream.GetBitrate(media.AudioTrack))
	for _, sender := range s.senders[min(controller.layerCount, len(s.senders)):] {
		sender.AnnouncePause(now, s.audio)
	}
	for hasAppended := true; hasAppended; {
		rate := controller.getPacingRate(s.senders[0].GetBytesInFlight(), s.senders[0].GetPath().RTT())
		deadline, hasAppended = rtpmedia.PollAdaptiveLayers(now, s.audio, s.senders, rate), false
		for index, layer := range s.layers {
			if layer.backlog.frames.Len() > 0 && s.senders[index].HasStartedLatestFrame() {
				layer.appendFrame(layer.backlog.frames.PopFront())
				hasAppended = true
			}
		}
	}
	return deadline
}

func (s *layerSet) startLayers(now time.Time) {
	s.HandlePathChange(now)
	s.audio = rtpmedia.NewAudioRepairer(s.parameters.Audio)
	parameters, rids := s.parameters, s.parameters.RIDs
	if len(rids) == 0 {
		rids = []string{""}
	}
	for index, rid := range rids {
		stream := media.NewStream()
		sender := rtpmedia.NewHostSender(now, parameters, stream, rtpmedia.HostOptions{MaxPacketSize: s.options.PacketBytes, RID: rid})
		added := layer{source: s.options.Sources[index], stream: stream}
		if controller := s.options.RateController; controller != nil {
			added.backlog = &videoBacklog{controller: controller, index: index, source: added.source}
		}
		added.source.Restart(now)
		s.layers = append(s.layers, added)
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
		if l.backlog != nil && frame.Track.IsVideo() {
			l.backlog.addFrame(frame)
		} else {
			l.appendFrame(frame)
		}
	}
}

func (l layer) appendFrame(frame *media.Frame) {
	frame.Generation, frame.Position = 1, 1
	if latest := l.stream.GetLatest(frame.Track); latest != nil {
		frame.Position = latest.Position + 1
	}
	l.stream.Append(frame)
}

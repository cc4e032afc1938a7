package webrtc

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/support/metric"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

const reportInterval = time.Second

type statistics struct {
	viewer rtpmedia.SenderStatistics
	host   rtpmedia.ReceiverStatistics
	// refusalCount is 1 once a host's video is unusable.
	refusalCount uint64
}

var counterDefinitions = []metric.CounterDefinition[statistics]{
	metric.DefineCounter("liverelay_whep_sent_packets_total", "RTP packets sent to WHEP viewers.",
		func(s statistics) uint64 { return s.viewer.PacketCount }),
	metric.DefineCounter("liverelay_whep_repair_packets_total", "Retransmissions sent to WHEP viewers.",
		func(s statistics) uint64 { return s.viewer.RepairCount }),
	metric.DefineCounter("liverelay_whep_reported_lost_packets_total",
		"Video packets that WHEP viewers report as lost.",
		func(s statistics) uint64 { return s.viewer.ReportedLossCount }),
	metric.DefineCounter("liverelay_whep_keyframe_requests_total", "Keyframe requests from WHEP viewers.",
		func(s statistics) uint64 { return s.viewer.PLICount }),
	metric.DefineCounter("liverelay_whep_late_audio_packets_total",
		"Opus packets that were skipped to keep the audio of WHEP viewers live.",
		func(s statistics) uint64 { return s.viewer.LateAudioCount }),
	metric.DefineCounter("liverelay_whip_received_packets_total", "RTP packets received from hosts.",
		func(s statistics) uint64 { return s.host.PacketCount }),
	metric.DefineCounter("liverelay_whip_lost_packets_total", "Packets of hosts that no retransmission repaired.",
		func(s statistics) uint64 { return s.host.LostPacketCount }),
	metric.DefineCounter("liverelay_whip_invalid_packets_total",
		"Packets of hosts that were malformed or of no negotiated stream.",
		func(s statistics) uint64 { return s.host.MalformedPacketCount + s.host.UnknownPacketCount }),
	metric.DefineCounter("liverelay_whip_dropped_frames_total",
		"Video frames of hosts that were incomplete, too large or not decodable.",
		func(s statistics) uint64 { return s.host.DroppedFrameCount }),
	metric.DefineCounter("liverelay_whip_repaired_packets_total", "Packets of hosts that a retransmission repaired.",
		func(s statistics) uint64 { return s.host.RepairedPacketCount }),
	metric.DefineCounter("liverelay_whip_long_gops_total",
		"GOPs of hosts that grew too long for new viewers to start in.",
		func(s statistics) uint64 { return s.host.LongGOPCount }),
	metric.DefineCounter("liverelay_whip_oversized_audio_packets_total",
		"Opus packets of hosts that are too large for WHEP viewers.",
		func(s statistics) uint64 { return s.host.OversizedAudioCount }),
	metric.DefineCounter("liverelay_whip_unsupported_keyframes_total",
		"Keyframes of hosts that are not 8-bit 4:2:0, so that phones cannot decode them.",
		func(s statistics) uint64 { return s.host.UnsupportedKeyframeCount }),
	metric.DefineCounter("liverelay_whip_refused_streams_total",
		"Hosts that were disconnected for an encoder setting.",
		func(s statistics) uint64 { return s.refusalCount }),
}

func newPassResultCounters(factory metric.Factory) map[pass.Result]prometheus.Counter {
	counters := map[pass.Result]prometheus.Counter{}
	for _, result := range allPassResults {
		counters[result] = factory.WithLabel("result", string(result)).NewCounter(
			"liverelay_whep_passes_total", "ICE checks that ask for a session with a pass, by result.")
	}
	return counters
}

// reportStatistics adds the growth of the session's totals to the relay's counters.
func (s *session) reportStatistics(now time.Time) {
	s.nextReportTime = now.Add(reportInterval)
	var current statistics
	if s.Kind == shard.KindWHIP {
		current.host = s.receiver.GetStatistics()
		s.logHostWarnings(now, current.host)
		if s.receiver.Err() != nil {
			current.refusalCount = 1
		}
	} else if s.sender != nil {
		current.viewer = s.sender.GetStatistics()
	}
	s.server.counters.AddGrowth(&s.reportedTotals, current)
}

// countTransportFailure counts a session whose transport has ended before it connected.
func (s *session) countTransportFailure() {
	switch {
	case s.hasConnected:
	case errors.Is(s.transport.Err(), peer.ErrConnectTimeout):
		s.CountHandshakeFailure(shard.FailureTimeout)
	default:
		s.CountHandshakeFailure(shard.FailureDTLS)
	}
}

package webrtc

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/support/metric"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

const reportInterval = time.Second

type statistics struct {
	viewer rtpmedia.SenderStatistics
	host   rtpmedia.ReceiverStatistics
	// refusalCount is 1 once a host's video is unusable.
	refusalCount uint64
}

var counterDefinitions = [...]struct {
	name, help string
	readTotal  func(statistics) uint64
}{
	{"liverelay_whep_sent_packets_total", "RTP packets sent to WHEP viewers.",
		func(s statistics) uint64 { return s.viewer.PacketCount }},
	{"liverelay_whep_repair_packets_total", "Retransmissions sent to WHEP viewers.",
		func(s statistics) uint64 { return s.viewer.RepairCount }},
	{"liverelay_whep_reported_lost_packets_total", "Video packets that WHEP viewers report as lost.",
		func(s statistics) uint64 { return s.viewer.ReportedLossCount }},
	{"liverelay_whep_keyframe_requests_total", "Keyframe requests from WHEP viewers.",
		func(s statistics) uint64 { return s.viewer.PLICount }},
	{"liverelay_whip_received_packets_total", "RTP packets received from hosts.",
		func(s statistics) uint64 { return s.host.PacketCount }},
	{"liverelay_whip_lost_packets_total", "Packets of hosts that no retransmission repaired.",
		func(s statistics) uint64 { return s.host.LostPacketCount }},
	{"liverelay_whip_invalid_packets_total", "Packets of hosts that were malformed or of no negotiated stream.",
		func(s statistics) uint64 { return s.host.MalformedPacketCount + s.host.UnknownPacketCount }},
	{"liverelay_whip_dropped_frames_total", "Video frames of hosts that were incomplete, too large or not decodable.",
		func(s statistics) uint64 { return s.host.DroppedFrameCount }},
	{"liverelay_whip_repaired_packets_total", "Packets of hosts that a retransmission repaired.",
		func(s statistics) uint64 { return s.host.RepairedPacketCount }},
	{"liverelay_whip_long_gops_total", "GOPs of hosts that grew too long for new viewers to start in.",
		func(s statistics) uint64 { return s.host.LongGOPCount }},
	{"liverelay_whip_oversized_audio_packets_total", "Opus packets of hosts that are too large for WHEP viewers.",
		func(s statistics) uint64 { return s.host.OversizedAudioCount }},
	{"liverelay_whip_refused_streams_total", "Hosts that were disconnected for an encoder setting.",
		func(s statistics) uint64 { return s.refusalCount }},
}

func registerCounters(registerer prometheus.Registerer) (counters [len(counterDefinitions)]prometheus.Counter) {
	for index, definition := range counterDefinitions {
		counters[index] = metric.NewFactory(registerer).NewCounter(definition.name, definition.help)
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
	} else {
		current.viewer = s.sender.GetStatistics()
	}
	for index, definition := range counterDefinitions {
		if total := definition.readTotal(current); total > s.reportedTotals[index] {
			s.server.counters[index].Add(float64(total - s.reportedTotals[index]))
			s.reportedTotals[index] = total
		}
	}
}

package relay

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

const webrtcMetricsInterval = time.Second

type webrtcStatistics struct {
	viewer rtpmedia.SenderStatistics
	host   rtpmedia.ReceiverStatistics
}

var webrtcCounters = [...]struct {
	name, help string
	getTotal   func(webrtcStatistics) uint64
}{
	{"liverelay_whep_sent_packets_total", "RTP packets sent to WHEP viewers.", func(s webrtcStatistics) uint64 { return s.viewer.PacketCount }},
	{"liverelay_whep_repair_packets_total", "Retransmissions sent to WHEP viewers.", func(s webrtcStatistics) uint64 { return s.viewer.RepairCount }},
	{"liverelay_whep_reported_lost_packets_total", "Video packets that WHEP viewers report as lost.", func(s webrtcStatistics) uint64 { return s.viewer.ReportedLossCount }},
	{"liverelay_whep_keyframe_requests_total", "Keyframe requests from WHEP viewers.", func(s webrtcStatistics) uint64 { return s.viewer.PLICount }},
	{"liverelay_whip_received_packets_total", "RTP packets received from hosts.", func(s webrtcStatistics) uint64 { return s.host.PacketCount }},
	{"liverelay_whip_lost_packets_total", "Packets of hosts that no retransmission repaired.", func(s webrtcStatistics) uint64 { return s.host.LostPacketCount }},
	{"liverelay_whip_invalid_packets_total", "Packets of hosts that were malformed or of no negotiated stream.", func(s webrtcStatistics) uint64 { return s.host.MalformedPacketCount + s.host.UnknownPacketCount }},
	{"liverelay_whip_dropped_frames_total", "Video frames of hosts that were incomplete, too large or not decodable.", func(s webrtcStatistics) uint64 { return s.host.DroppedFrameCount }},
}

func registerWebRTCCounters(registerer prometheus.Registerer) (counters [len(webrtcCounters)]prometheus.Counter) {
	for index, counter := range webrtcCounters {
		counters[index] = promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: counter.name, Help: counter.help})
	}
	return counters
}

// reportStatistics adds the growth of the session's totals to the relay's counters.
func (w *webrtcSession) reportStatistics(now time.Time) {
	w.nextReportTime = now.Add(webrtcMetricsInterval)
	var statistics webrtcStatistics
	if w.sink != nil {
		statistics.host = w.sink.receiver.GetStatistics()
	} else {
		statistics.viewer = w.sender.GetStatistics()
	}
	for index, counter := range webrtcCounters {
		if total := counter.getTotal(statistics); total > w.reportedTotals[index] {
			w.shard.relay.webrtc.counters[index].Add(float64(total - w.reportedTotals[index]))
			w.reportedTotals[index] = total
		}
	}
}

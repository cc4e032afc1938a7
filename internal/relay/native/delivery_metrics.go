package native

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/sender"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
	"github.com/liverelay/liverelay/internal/support/metric"
)

// deliveryReportInterval keeps the shared counters out of the per-packet path.
const deliveryReportInterval = time.Second

var deliveryCounters = []metric.CounterDefinition[sender.Statistics]{
	metric.DefineCounter("liverelay_native_sent_packets_total", "SRTP packets sent to SDK viewers or child relays.",
		func(s sender.Statistics) uint64 { return s.PacketCount }),
	metric.DefineCounter("liverelay_native_lost_packets_total", "Sent packets that their receiver did not get.",
		func(s sender.Statistics) uint64 { return s.LostPacketCount }),
	metric.DefineCounter("liverelay_native_repair_packets_total", "Packets sent to repair a loss.",
		func(s sender.Statistics) uint64 { return s.RepairPacketCount }),
	metric.DefineCounter("liverelay_native_parity_packets_total", "Parity packets sent ahead of any loss.",
		func(s sender.Statistics) uint64 { return s.ParityPacketCount }),
	metric.DefineCounter("liverelay_native_abandoned_repairs_total", "Blocks of packets whose repair timed out.",
		func(s sender.Statistics) uint64 { return s.AbandonedCount }),
}

// reportDelivery adds the growth of the sender's totals to the relay's counters.
func (m *mediaOutput) reportDelivery(now time.Time, relayMetrics *metrics) {
	m.nextReportTime = now.Add(deliveryReportInterval)
	relayMetrics.delivery.AddGrowth(&m.reported, m.sender.GetStatistics())
}

// MeasureDelivery implements shard.MeasuredPeer.
func (c *connection) MeasureDelivery() sessionlog.Delivery {
	if c.media.sender == nil {
		return sessionlog.Delivery{}
	}
	statistics := c.media.sender.GetStatistics()
	return sessionlog.Delivery{
		SentPacketCount: statistics.PacketCount, LostPacketCount: statistics.LostPacketCount,
		RTT: statistics.RTT, LinkBitrate: statistics.Bitrate,
	}
}

// GetInputTime implements shard.MeasuredPeer.
func (c *connection) GetInputTime() time.Time { return c.session.lastInputTime }

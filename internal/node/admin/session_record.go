package admin

import (
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/relay/sessionlog"
)

// Session describes one connection of a relay, open or ended. openapi.yaml documents the fields.
type Session struct {
	ID          string         `json:"id"`
	Epoch       uint32         `json:"epoch"`
	Node        string         `json:"node"`
	Kind        string         `json:"kind"`
	Show        string         `json:"show"`
	SubjectHash string         `json:"subject_hash"`
	TokenIDHash string         `json:"token_id_hash"`
	Address     netip.AddrPort `json:"address"`
	TCP         bool           `json:"tcp"`
	StartTime   time.Time      `json:"start_time"`
	IsSilent    bool           `json:"is_silent"`
	EndTime     time.Time      `json:"end_time,omitzero"`
	EndReason   string         `json:"end_reason,omitempty"`

	FirstFrameMillis int64  `json:"first_frame_ms"`
	WatchMillis      int64  `json:"watch_ms"`
	StallCount       uint32 `json:"stall_count"`
	StallMillis      int64  `json:"stall_ms"`
	DelayMillis      int64  `json:"delay_ms"`

	SentPacketCount      uint64         `json:"sent_packet_count"`
	LostPacketCount      uint64         `json:"lost_packet_count"`
	RTTMillis            int64          `json:"rtt_ms"`
	LinkKbps             int            `json:"link_kbps"`
	Renditions           []RenditionUse `json:"renditions,omitempty"`
	RenditionSwitchCount uint32         `json:"rendition_switch_count"`
	RestartCount         uint32         `json:"restart_count"`
	MoveReason           string         `json:"move_reason,omitempty"`
}

// RenditionUse says for how long a viewer was sent one rendition.
type RenditionUse struct {
	Kbps    uint32 `json:"kbps"`
	Seconds uint32 `json:"seconds"`
}

func describeSession(node string, record *sessionlog.Record) Session {
	playback, delivery := record.Playback, record.Delivery
	session := Session{
		ID: record.ID.String(), Epoch: uint32(record.Epoch), Node: node, Kind: record.Kind, Show: record.Show,
		SubjectHash: sessionlog.FormatHash(record.SubjectHash), TokenIDHash: sessionlog.FormatHash(record.TokenIDHash),
		Address: record.Path.Remote, TCP: record.Path.TCP, IsSilent: record.IsSilent,
		StartTime: record.StartTime, EndTime: record.EndTime, EndReason: string(record.EndReason),

		FirstFrameMillis: playback.FirstFrameTime.Milliseconds(), WatchMillis: playback.WatchTime.Milliseconds(),
		StallCount: playback.FreezeCount, StallMillis: playback.FreezeTime.Milliseconds(),
		DelayMillis: playback.Delay.Milliseconds(),

		SentPacketCount: delivery.SentPacketCount, LostPacketCount: delivery.LostPacketCount,
		RTTMillis: delivery.RTT.Milliseconds(), LinkKbps: delivery.LinkBitrate / 1000,
		RestartCount: record.RestartCount, MoveReason: record.MoveReason,
		RenditionSwitchCount: record.Renditions.SwitchCount,
	}
	for _, use := range record.Renditions.Uses {
		if use.SampleCount > 0 {
			session.Renditions = append(session.Renditions, RenditionUse{use.Bitrate / 1000, use.SampleCount})
		}
	}
	return session
}

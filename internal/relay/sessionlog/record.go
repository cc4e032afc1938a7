// Package sessionlog describes what each viewer received and saw. It turns viewers' reports into metrics, logs one
// record for each ended session, and keeps the latest records for the admin API. See journal/session-records.md.
package sessionlog

import (
	"encoding/hex"
	"log/slog"
	"strconv"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// EndReason is one of the constants below, or the name of the status with which the relay denied further access.
type EndReason string

// The values of EndReason that are no status.
const (
	EndLeft           EndReason = "left"
	EndMoved          EndReason = "moved"
	EndTimeout        EndReason = "timeout"
	EndNoCapacity     EndReason = "no_capacity"
	EndRelayStopped   EndReason = "relay_stopped"
	EndTransportError EndReason = "transport_error"
)

// Record describes one epoch of a session at one relay. It holds no token or key.
type Record struct {
	ID                       ids.SessionID
	Epoch                    ids.Epoch
	IsSilent                 bool
	Kind, Show               string
	SubjectHash, TokenIDHash [16]byte
	Path                     udpio.Path
	// StartTime and EndTime are wall times. EndTime is zero while the session is open.
	StartTime, EndTime time.Time
	Delivery           Delivery
	Activity
}

// Activity is the part of a Record that accumulates while the session is open.
type Activity struct {
	// MaxEarlierTime is how much playback from before the connection its reports may include. An SDK viewer reports
	// what no earlier relay has acknowledged.
	MaxEarlierTime time.Duration

	Playback   Playback
	Renditions Renditions
	// RestartCount counts the viewer's changes of address.
	RestartCount uint32
	// MoveReason is why the relay last asked the viewer to use another relay, or empty.
	MoveReason string
	EndReason  EndReason
}

// Delivery is what the relay's sender has measured.
type Delivery struct {
	SentPacketCount, LostPacketCount uint64
	// RTT and LinkBitrate, in bits per second, are the latest estimates.
	RTT         time.Duration
	LinkBitrate int
}

// Renditions counts samples of the video track that a viewer is sent. Sessions take one sample per second.
type Renditions struct {
	// Uses starts with media.FirstVideoTrack.
	Uses        [media.LastVideoTrack - media.FirstVideoTrack + 1]RenditionUse
	SwitchCount uint32
	latestTrack media.Track
}

// RenditionUse holds the samples of one track, and its bits per second at the latest one.
type RenditionUse struct{ SampleCount, Bitrate uint32 }

// AddSample ignores a track that is not video.
func (r *Renditions) AddSample(stream *media.Stream, track media.Track) {
	if !track.IsVideo() {
		return
	}
	if r.latestTrack.IsVideo() && track != r.latestTrack {
		r.SwitchCount++
	}
	r.latestTrack = track
	use := &r.Uses[track-media.FirstVideoTrack]
	use.SampleCount++
	if bitrate := stream.GetBitrate(track); bitrate > 0 {
		use.Bitrate = uint32(bitrate)
	}
}

// String has the form "2000kbps:95s,500kbps:12s".
func (r *Renditions) String() string {
	text := make([]byte, 0, 64)
	for _, use := range r.Uses {
		if use.SampleCount > 0 {
			text = append(strconv.AppendUint(text, uint64(use.Bitrate/1000), 10), "kbps:"...)
			text = append(strconv.AppendUint(text, uint64(use.SampleCount), 10), "s,"...)
		}
	}
	return string(text[:max(len(text)-1, 0)])
}

// FormatHash returns a claim's hash in hexadecimal, or an empty string for an absent claim.
func FormatHash(hash [16]byte) string {
	if hash == [16]byte{} {
		return ""
	}
	return hex.EncodeToString(hash[:])
}

// appendAttributes uses the field names of the admin API. It omits zero values, which halves a brief session's line.
func (r *Record) appendAttributes(attributes []slog.Attr) []slog.Attr {
	addString := func(key, value string) {
		if value != "" {
			attributes = append(attributes, slog.String(key, value))
		}
	}
	addNumber := func(key string, value int64) {
		if value != 0 {
			attributes = append(attributes, slog.Int64(key, value))
		}
	}
	addString("id", r.ID.String())
	addNumber("epoch", int64(r.Epoch))
	addString("kind", r.Kind)
	addString("show", r.Show)
	addString("subject_hash", FormatHash(r.SubjectHash))
	if r.Path.Remote.IsValid() {
		addString("address", r.Path.Remote.String())
	}
	if r.Path.TCP {
		attributes = append(attributes, slog.Bool("tcp", true))
	}
	addString("end_reason", string(r.EndReason))
	addNumber("duration_ms", r.EndTime.Sub(r.StartTime).Milliseconds())
	addNumber("first_frame_ms", r.Playback.FirstFrameTime.Milliseconds())
	addNumber("watch_ms", r.Playback.WatchTime.Milliseconds())
	addNumber("stall_count", int64(r.Playback.FreezeCount))
	addNumber("stall_ms", r.Playback.FreezeTime.Milliseconds())
	addNumber("delay_ms", r.Playback.Delay.Milliseconds())
	addNumber("sent_packet_count", int64(r.Delivery.SentPacketCount))
	addNumber("lost_packet_count", int64(r.Delivery.LostPacketCount))
	addNumber("rtt_ms", r.Delivery.RTT.Milliseconds())
	addNumber("link_kbps", int64(r.Delivery.LinkBitrate/1000))
	addString("renditions", r.Renditions.String())
	addNumber("rendition_switch_count", int64(r.Renditions.SwitchCount))
	addNumber("restart_count", int64(r.RestartCount))
	addString("move_reason", r.MoveReason)
	return attributes
}

package signaling

import (
	"crypto/rand"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

// The paths of a relay's handlers for gateways. A handler's error status is passed on to the client.
const (
	CreateSessionPath  = "/v1/webrtc/create"
	UpdateSessionPath  = "/v1/webrtc/update"
	DeleteSessionPath  = "/v1/webrtc/delete"
	ReportPlaybackPath = "/v1/webrtc/report"
	WaitForCuesPath    = "/v1/webrtc/cues"
)

// SessionKeySize is the length of a generated session key: 80 random bits in base32. Each ufrag that the relay
// generates for the session starts with it.
const SessionKeySize = 16

// GenerateSessionKey returns a random session key.
func GenerateSessionKey() string { return rand.Text()[:SessionKeySize] }

// GenerateSessionCredentials returns new ICE credentials whose ufrag starts with key.
func GenerateSessionCredentials(key string) peer.Credentials {
	credentials := peer.GenerateCredentials()
	credentials.Ufrag = key + credentials.Ufrag
	return credentials
}

// CreateSessionRequest starts a session whose token the gateway has verified. Its response is a SessionState.
type CreateSessionRequest struct {
	Protocol Protocol
	Show     string
	Identity auth.Identity
	// Subject, Parent and Settings are the claims of a publisher's token.
	Parent   string         `json:",omitempty"`
	Subject  string         `json:",omitempty"`
	Settings shows.Settings `json:",omitzero"`
	// Standby marks a WHIP feed that viewers get only while the show has no other.
	Standby bool
	// HostID is the SessionState.HostID of a host's earlier session, or 0 for a new host.
	HostID int64 `json:",omitempty"`
	// IsExclusive makes a relay refuse a regular host while it has the show's standby, and the reverse.
	IsExclusive bool `json:",omitempty"`
	// Limits are a viewer's.
	Limits rtpmedia.RenditionLimits `json:",omitzero"`
	Negotiation
}

// SessionState describes the relay's side of a session.
type SessionState struct {
	// Key names the session at its relay. It consists of letters and digits.
	Key   string
	Local Transport
	// IsRestarted is true if an update has changed the ICE credentials.
	IsRestarted bool
	// HostID keeps a host's rank among the show's hosts in its later sessions. It is 0 for a viewer.
	HostID int64 `json:",omitempty"`
}

// FormatETag returns the entity tag of the ICE session in which the relay has the credentials local.
func FormatETag(local peer.Credentials) string { return `"` + local.Ufrag + `"` }

// SessionReference names a session and proves possession of the token that created it.
type SessionReference struct {
	Protocol  Protocol
	Show      string
	Key       string
	TokenHash [32]byte
}

// UpdateSessionRequest is a PATCH. Its response is a SessionState.
type UpdateSessionRequest struct {
	SessionReference
	// ETag is the entity tag that must be current, or empty for any.
	ETag string
	// Credentials restart ICE, unless they are zero or the client's current ones.
	Credentials peer.Credentials
}

// CheckRestart reports whether the request restarts a session that has these credentials. isStale means that its ETag
// is of an earlier ICE session.
func (r UpdateSessionRequest) CheckRestart(local, remote peer.Credentials) (isRestart, isStale bool) {
	isStale = r.ETag != "" && r.ETag != FormatETag(local)
	return !isStale && r.Credentials != (peer.Credentials{}) && r.Credentials != remote, isStale
}

// PlaybackReport is a WHEP player's totals for one session. The relay does not trust them.
type PlaybackReport struct {
	FirstFrameMillis uint32 `json:"first_frame_ms"`
	WatchMillis      uint32 `json:"watch_ms"`
	StallMillis      uint32 `json:"stall_ms"`
	StallCount       uint32 `json:"stall_count"`
	// DelayMillis is the present time from capture to the screen, or 0 if it is unknown.
	DelayMillis uint32 `json:"delay_ms,omitempty"`
	// AgeMillis is the time since the player's first session began, or 0 in that session.
	AgeMillis uint32 `json:"age_ms,omitempty"`
	// Limits, unless it is nil, replaces those of the session.
	Limits *rtpmedia.RenditionLimits `json:"limits,omitempty"`
}

// ReportRequest is the request of ReportPlaybackPath and of DeleteSessionPath, whose responses are empty.
type ReportRequest struct {
	SessionReference
	Report PlaybackReport `json:",omitzero"`
}

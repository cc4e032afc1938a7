package viewer

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/playout"
)

// Config describes one viewer of one show. Callbacks run inside the Engine's methods. They may call
// Leave, Err and GetStatistics, and no other method.
type Config struct {
	// Regions lists each region's entry addresses, the home region first. The Engine only reads it. A region has no
	// address until one of its names has resolved.
	Regions [][]netip.AddrPort
	// RegionNames has the indexes of Regions, and may be shorter. History and Pass refer to a region by its name.
	RegionNames []string
	// MeasuresRegions makes the nearest region the home region: History's, or else the first that answers.
	MeasuresRegions bool
	// KeepEntryOrder starts at each region's first entry instead of a random one.
	KeepEntryOrder bool
	// SkipPlacement asks the entry relay to admit the viewer if it has capacity, instead of redirecting.
	SkipPlacement bool
	Trust         *Trust
	Show, Token   string
	// Pass is for Token, or nil. With it, media starts one round trip earlier.
	Pass *control.PassDocument
	// History is shared with the app's other Engines, or nil.
	History *History
	// Start, unless it is nil, is from an Engine whose session is in the home region. It replaces History.
	Start *Start
	// CanRefreshToken makes a join with an expired token emit EventTokenExpired and wait for SetToken,
	// instead of stopping the Engine.
	CanRefreshToken bool
	// TrustRefreshTimeout is how long after its first EventUntrusted a join waits for SetTrust, before it may stop
	// the Engine with ErrUntrusted.
	TrustRefreshTimeout time.Duration
	// Seed drives jitter and the order of entries. Keys always come from crypto/rand.
	Seed uint64
	// ReplaceAlternates, if set, edits each list of other relays that a relay names. A load test across several
	// machines keeps its viewers on their own with it.
	ReplaceAlternates func([]control.Relay) []control.Relay
	// IsPreparation makes the Engine hold the show's newest keyframe for HeldKeyframe, and never play. It stops with
	// ErrPreparationEnded after at most control.PreparedLifetime.
	IsPreparation bool

	// OnFrame, OnVideo, OnAudio, OnArrival, Audio and Policy are those of playout.Config.
	OnArrival func(now time.Time, frame *media.Frame)
	OnFrame   func(now time.Time, frame *media.Frame)
	OnVideo   func(now time.Time, frame playout.VideoFrame)
	OnAudio   func(now time.Time, frame *media.Frame)
	Audio     *playout.AudioOutput
	Policy    playout.Policy

	OnEvent func(Event)
	OnKeys  func(KeyLog)
	// OnPacket reports each SRTP packet that is passed to playout.
	OnPacket func(control.ConnectionID)
}

func (c *Config) validate() error {
	switch {
	case len(c.Regions) == 0:
		return errors.New("no region is configured")
	case c.Trust == nil:
		return errors.New("no root key is configured")
	case len(c.Token) > ids.MaxTokenSize:
		return fmt.Errorf("token has %d bytes, expected at most %d", len(c.Token), ids.MaxTokenSize)
	}
	return ids.ValidateShowName(c.Show)
}

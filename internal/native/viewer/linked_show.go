package viewer

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/receiver"
)

// This file lets the Engines of a show and its guests share a relay, a link and a screen.

// Start is what an Engine knows of its relay and its link. It is immutable.
type Start struct {
	// CrowdSize is the show's viewer count in the region, or 0 if it is unknown.
	CrowdSize  int
	relay      target
	alternates []control.Relay
	proofs     addressProofs
	path       chunk.PathStatus
}

// ExportStart returns the Config.Start for another Engine on this link, or nil without a connection.
func (e *Engine) ExportStart() *Start {
	c := e.playingConnection()
	if c == nil {
		return nil
	}
	return &Start{
		CrowdSize: e.directory.crowdSize, relay: target{address: c.subject.Path.Remote, id: c.relay},
		alternates: slices.Clone(e.directory.alternates), proofs: e.proofs,
		path: chunk.PathStatus{RTT: e.network.measuredRTT, Bitrate: e.playout.Statistics().Bitrate},
	}
}

// loadStart returns the relay for the first join, or nil.
func (e *Engine) loadStart() *target {
	start := e.config.Start
	if start == nil {
		return nil
	}
	e.proofs = start.proofs
	e.directory.learnAlternates(slices.Clone(start.alternates))
	e.network.restoreRTT(start.path.RTT)
	e.playout.SetPathStatus(start.path)
	return &start.relay
}

// GetPresentation returns false unless the Engine plays, and knows the relay's clock.
func (e *Engine) GetPresentation(now time.Time) (presentation receiver.Presentation, isKnown bool) {
	return e.playout.GetPresentation(now)
}

// FollowPresentation presents each frame together with the frames of the same capture time in the leader's Engine.
func (e *Engine) FollowPresentation(leader receiver.Presentation) {
	e.playout.FollowPresentation(leader)
}

// SetStrictMaxBitrate is like SetMaxBitrate, but there is no video while all renditions exceed bitsPerSecond.
func (e *Engine) SetStrictMaxBitrate(bitsPerSecond int) { e.playout.SetStrictMaxBitrate(bitsPerSecond) }

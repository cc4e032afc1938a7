// Package ingest turns a host's frames into a show's publication, whatever protocol delivers them.
package ingest

import (
	"errors"
	"fmt"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
)

var (
	// ErrReplaced means that the host must not connect again.
	ErrReplaced = errors.New("a later host has replaced this one")
	// ErrShowEnded means that an operator has ended the show.
	ErrShowEnded = errors.New("the show has ended")
	// ErrShouldReconnect is wrapped by each reason after which the host may connect again.
	ErrShouldReconnect = errors.New("the host should connect again")
)

// Options describes one connection of a host.
type Options struct {
	Cascade *cascade.Manager
	Show    string
	origin.Host
}

// Host passes a host's frames to its publication. The publication starts with the first frame, so that a
// connection which never completes does not replace the show's live host. One goroutine calls all methods.
type Host struct {
	options      Options
	publication  *origin.Publication
	captureTimes captureTimeEstimator
	// Cues is safe for concurrent use.
	Cues CueLog
}

// NewHost returns a Host that has not published anything yet.
func NewHost(options Options) *Host { return &Host{options: options} }

// AppendFrame takes ownership of frame, which has no Generation or Position, and moves its CaptureTime to the region's
// clock. It never blocks.
func (h *Host) AppendFrame(frame *media.Frame) {
	frame.CaptureTime = h.captureTimes.addFrame(frame.CaptureOffset(), h.options.Cascade.GetRegionTime()).Microseconds()
	if h.publication == nil {
		h.publication = h.options.Cascade.AddHost(h.options.Show, h.options.Host)
	}
	h.publication.AppendFrame(frame)
	if cue.HasMessages(frame) && h.publication.State() == origin.StateActive {
		h.Cues.addFrame(frame)
	}
	h.Cues.setGuests(h.publication.GetGuests())
}

// GetParent returns the show of which the publisher is a guest, or "".
func (h *Host) GetParent() string { return h.options.Parent }

// SetRTT takes the least round-trip time to the host that is known.
func (h *Host) SetRTT(rtt time.Duration) { h.captureTimes.setRTT(rtt) }

// TakeKeyframeRequest reports and clears a pending request for a keyframe of track.
func (h *Host) TakeKeyframeRequest(track media.Track) bool {
	return h.publication != nil && h.publication.TakeKeyframeRequest(track)
}

// WithdrawRendition moves the viewers of track to other renditions, until its next keyframe.
func (h *Host) WithdrawRendition(track media.Track) {
	if h.publication != nil {
		h.publication.WithdrawRendition(track)
	}
}

// Err returns why the host must be disconnected, or nil.
func (h *Host) Err() error {
	if h.publication == nil {
		return nil
	}
	switch h.publication.State() {
	case origin.StateReplaced:
		return ErrReplaced
	case origin.StateEnded:
		return ErrShowEnded
	case origin.StateRefused:
		return origin.ErrTooManyGuests
	case origin.StateInterrupted:
		return fmt.Errorf("another connection of this host has taken over: %w", ErrShouldReconnect)
	case origin.StateEvicted:
		return fmt.Errorf("the relay is isolated: %w", ErrShouldReconnect)
	default:
		return nil
	}
}

// Close ends the publication.
func (h *Host) Close() {
	if h.publication != nil {
		h.publication.Close()
	}
}

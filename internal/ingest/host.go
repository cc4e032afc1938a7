// Package ingest turns a host's frames into a show's publication, whatever protocol delivers them.
package ingest

import (
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/media"
)

var (
	// ErrReplaced means that the host must not connect again.
	ErrReplaced = errors.New("a later host has replaced this one")
	// ErrTemporaryTakeover means that the host may connect again.
	ErrTemporaryTakeover = errors.New("a standby host or an earlier connection has taken over")
)

// Options describes one connection of a host.
type Options struct {
	Cascade *cascade.Manager
	Show    string
	// IsStandby marks a host whose frames viewers get only while the show has no other.
	IsStandby bool
	// OfferTime is when the host asked to connect. It orders the hosts of a show.
	OfferTime time.Time
	// PostTask runs a function on the goroutine that uses the Host. It must not block.
	PostTask func(func(now time.Time))
}

// Host passes a host's frames to its publication. The publication starts with the first frame, so that a
// connection which never completes does not replace the show's live host. One goroutine calls all methods.
type Host struct {
	options     Options
	publication *cascade.Publication
	// pendingFrames arrive while Publish blocks, which is at most 100 ms.
	pendingFrames []*media.Frame
	isClosed      bool
}

// NewHost returns a Host that has not published anything yet.
func NewHost(options Options) *Host { return &Host{options: options} }

// AppendFrame takes ownership of frame, which has no Generation or Position. It never blocks.
func (h *Host) AppendFrame(frame *media.Frame) {
	if h.publication != nil {
		h.publication.AppendFrame(frame)
		return
	}
	if len(h.pendingFrames) == 0 {
		go h.startPublication()
	}
	h.pendingFrames = append(h.pendingFrames, frame)
}

func (h *Host) startPublication() {
	publication := h.options.Cascade.Publish(h.options.Show, h.options.IsStandby, h.options.OfferTime)
	h.options.PostTask(func(time.Time) {
		if h.isClosed {
			publication.Close()
			return
		}
		for _, frame := range h.pendingFrames {
			publication.AppendFrame(frame)
		}
		h.publication = publication
		h.pendingFrames = nil
	})
}

// TakeKeyframeRequest reports and clears a pending request for a keyframe of track.
func (h *Host) TakeKeyframeRequest(track media.Track) bool {
	return h.publication != nil && h.publication.TakeKeyframeRequest(track)
}

// Err returns why the host must be disconnected, or nil.
func (h *Host) Err() error {
	switch {
	case h.publication == nil || !h.publication.IsReplaced():
		return nil
	case h.publication.MayReconnect():
		return ErrTemporaryTakeover
	default:
		return ErrReplaced
	}
}

// Close ends the publication.
func (h *Host) Close() {
	h.isClosed = true
	if h.publication != nil {
		h.publication.Close()
	}
}

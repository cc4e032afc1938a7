package receiver

import "github.com/liverelay/liverelay/internal/media"

// ListBufferedFrames is that of playout.Player.
func (r *Receiver) ListBufferedFrames(yield func(*media.Frame) bool) {
	if r.player != nil {
		r.player.ListBufferedFrames(yield)
	}
}

package receiver

import "github.com/liverelay/liverelay/internal/media"

// ListBufferedVideo is that of playout.Player.
func (r *Receiver) ListBufferedVideo(yield func(*media.Frame) bool) {
	if r.player != nil {
		r.player.ListBufferedVideo(yield)
	}
}

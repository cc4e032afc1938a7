package playout

import "github.com/liverelay/liverelay/internal/media"

// ListBufferedVideo yields the video frames that await their presentation, oldest first.
func (p *Player) ListBufferedVideo(yield func(*media.Frame) bool) {
	video := &p.buffer.tracks[Video]
	for index := range video.frames.Len() {
		if !yield(&video.frameAt(index).Frame) {
			return
		}
	}
}

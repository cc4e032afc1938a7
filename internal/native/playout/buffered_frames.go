package playout

import "github.com/liverelay/liverelay/internal/media"

// ListBufferedFrames yields the frames that await their presentation: the video and then the audio, oldest first.
func (p *Player) ListBufferedFrames(yield func(*media.Frame) bool) {
	for _, t := range [...]*track{&p.buffer.tracks[Video], &p.buffer.tracks[Audio]} {
		for index := range t.frames.Len() {
			if !yield(&t.frameAt(index).Frame) {
				return
			}
		}
	}
}

package relay

import (
	"time"

	"github.com/liverelay/liverelay/internal/cascade"
	"github.com/liverelay/liverelay/internal/media"
)

// hostSink passes a WHIP host's frames to its publication. The publication starts with the first
// frame, so that an offer which never connects does not replace the show's live host.
type hostSink struct {
	session     *webrtcSession
	isStandby   bool
	publication *cascade.Publication
	// pendingFrames arrive while Publish blocks, which is at most 100 ms.
	pendingFrames []*media.Frame
}

func (h *hostSink) AppendFrame(frame *media.Frame) {
	if h.publication != nil {
		h.publication.AppendFrame(frame)
		return
	}
	if h.pendingFrames == nil {
		go h.startPublication()
	}
	h.pendingFrames = append(h.pendingFrames, frame)
}

func (h *hostSink) startPublication() {
	shard := h.session.shard
	publication := shard.relay.options.Cascade.Publish(h.session.show, h.isStandby)
	shard.postTask(func(time.Time) {
		if h.session.isClosed {
			publication.Close()
			return
		}
		for _, frame := range h.pendingFrames {
			publication.AppendFrame(frame)
		}
		h.publication, h.pendingFrames = publication, nil
	})
}

func (h *hostSink) TakeKeyframeRequest(track media.Track) bool {
	return h.publication != nil && h.publication.TakeKeyframeRequest(track)
}

// isReplaced is false for a nil sink.
func (h *hostSink) isReplaced() bool {
	return h != nil && h.publication != nil && h.publication.IsReplaced()
}

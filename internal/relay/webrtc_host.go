package relay

import (
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

var (
	errHostReplaced      = errors.New("a later host has replaced this one")
	errTemporaryTakeover = errors.New("a standby host or an earlier connection has taken over")
)

// hostSink passes a WHIP host's frames to its publication. The publication starts with the first
// frame, so that an offer which never connects does not replace the show's live host.
type hostSink struct {
	session     *webrtcSession
	receiver    *rtpmedia.Receiver
	isStandby   bool
	offerTime   time.Time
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
	publication := shard.relay.options.Cascade.Publish(h.session.show, h.isStandby, h.offerTime)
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

// getError returns why the host must be disconnected. It is nil for a nil sink.
func (h *hostSink) getError() error {
	switch {
	case h == nil:
		return nil
	case h.publication == nil || !h.publication.IsReplaced():
		return h.receiver.Err()
	case h.publication.MayReconnect():
		return errTemporaryTakeover
	default:
		return errHostReplaced
	}
}

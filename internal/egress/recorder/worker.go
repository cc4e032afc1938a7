package recorder

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/sample"
)

type workerState uint8

const (
	// stateUploading has no session. The uploader runs in every state but stateClosed.
	stateUploading workerState = iota
	stateRecording
	// stateFlushing waits until the session has written its last frames to the queue.
	stateFlushing
	stateClosed
)

// worker runs one show's session, which fills the queue, and its uploader.
type worker struct {
	recorder *Recorder
	show     string
	state    workerState
	// stopTime is when recording ends unless the show is assigned again. listTime is when it last had a route.
	stopTime, listTime time.Time
	hasNewFrames       atomic.Bool
	generations        generationRange
	// added wakes the uploader.
	added                     chan struct{}
	stopSession, stopUploader context.CancelFunc
	sessionEnded              chan struct{}
}

func (r *Recorder) startWorker(ctx context.Context, show string) *worker {
	w := &worker{recorder: r, show: show, added: make(chan struct{}, 1)}
	ctx, w.stopUploader = context.WithCancel(ctx)
	r.tasks.Go(func() { (&uploader{Recorder: r, show: show}).run(ctx, w.added) })
	return w
}

func (w *worker) advanceState(ctx context.Context, isAssigned bool) {
	switch {
	case w.state == stateUploading && isAssigned:
		w.state, w.sessionEnded = stateRecording, make(chan struct{})
		ctx, w.stopSession = context.WithCancel(ctx)
		w.recorder.tasks.Go(func() { w.runSession(ctx) })
	case w.state == stateUploading && !w.recorder.queue.hasSegments(w.show):
		w.state = stateClosed
		w.stopUploader()
	case w.state == stateRecording && !isAssigned:
		w.state = stateFlushing
		w.stopSession()
	case w.state == stateFlushing:
		select {
		case <-w.sessionEnded:
			w.state = stateUploading
		default:
		}
	}
}

func (w *worker) runSession(ctx context.Context) {
	defer close(w.sessionEnded)
	w.recorder.metrics.sessions.Inc()
	defer w.recorder.metrics.sessions.Dec()
	tap := sample.OpenTap(w.recorder.options.Source, w.show)
	ticker := time.NewTicker(collectInterval)
	defer ticker.Stop()
	var segments segmenter
	for isLast := false; !isLast; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			isLast = true
			tap.Close()
		}
		now := time.Now()
		for _, frame := range tap.TakeFrames() {
			segments.addFrame(now, frame)
			w.hasNewFrames.Store(true)
		}
		for _, complete := range segments.takeWindows(now, isLast) {
			if w.generations.contains(complete.generation) {
				w.storeWindow(complete)
			}
		}
	}
}

func (w *worker) storeWindow(complete *window) {
	parent := w.generations.getParent(complete.generation)
	entry, data, err := recording.EncodeSegment(complete.generation, parent, complete.number, complete.samples, complete.cues)
	if err == nil {
		err = w.recorder.queue.addSegment(w.show, entry, data)
	}
	if err != nil {
		w.recorder.dropSegment(w.show, err)
	}
	select {
	case w.added <- struct{}{}:
	default:
	}
}

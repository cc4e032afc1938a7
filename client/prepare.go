package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/viewer"
)

// Prepare makes the Viewer hold the show's newest keyframe in place of playing, so that Play has a picture at once.
// Call it before Run for the next show of a feed, or later for a show that the user has swiped away.
//
// A prepared Viewer delivers no frames and does not count as a viewer. It receives one keyframe of the lowest
// rendition at most every 4 s. After 30 s or 1 MB it drops the keyframe, closes its socket and reports
// EventPrepareEnd. Another call then prepares again.
func (v *Viewer) Prepare() {
	v.awaitsPlay.Store(true)
	v.needsPreparation.Store(true)
	v.wakeLoop()
}

// Play ends a Prepare. It delivers the held keyframe, if there is one, and joins the show.
func (v *Viewer) Play() {
	v.awaitsPlay.Store(false)
	v.wakeLoop()
}

// applyPreparation stops the engine if a call of Prepare or Play requires another.
func (v *Viewer) applyPreparation(ctx context.Context, now time.Time) {
	needsPreparation := v.needsPreparation.Swap(false)
	awaitsPlay := v.awaitsPlay.Load()
	needsRenewal := needsPreparation && (v.hasPreparationEnded || !v.isPreparing)
	if awaitsPlay == v.isPreparing && !needsRenewal {
		return
	}
	v.isPreparing = awaitsPlay
	if v.engine == nil {
		return
	}
	if keyframe := v.engine.HeldKeyframe(now); keyframe != nil && !v.isEngineObsolete() {
		v.deliverKeyframe(now, keyframe)
	}
	v.stopEngine(ctx)
	v.carryOverStatistics()
	v.lookupTime = cmp.Or(v.lookupTime, now.Add(lookupInterval))
}

func (v *Viewer) deliverKeyframe(now time.Time, keyframe *media.Frame) {
	if v.options.OnFrame != nil {
		v.options.OnFrame(convertFrame(keyframe))
	} else if v.options.OnVideo != nil {
		v.options.OnVideo(VideoFrame{Frame: convertFrame(keyframe), PresentationTime: now})
	}
}

// checkEngine returns the error that ends Run, or nil.
func (v *Viewer) checkEngine() error {
	if err := v.engine.Err(); !errors.Is(err, viewer.ErrPreparationEnded) {
		return err
	}
	v.lookupTime = time.Time{}
	if !v.hasPreparationEnded {
		v.hasPreparationEnded = true
		v.emitEvent(Event{Kind: EventPrepareEnd})
	}
	return nil
}

// waitWithoutSocket follows the end of a preparation. It blocks until Prepare, Play, Pause or the end of ctx.
func (v *Viewer) waitWithoutSocket(ctx context.Context) error {
	v.stopEngine(ctx)
	v.carryOverStatistics()
	_ = v.socket.Load().Close()
	for v.awaitsPlay.Load() && !v.needsPreparation.Load() && !v.needsLeave.Load() {
		select {
		case <-v.resumeSignal:
		case <-ctx.Done():
			return nil
		}
	}
	v.lookupTime = time.Now().Add(lookupInterval)
	return v.replaceSocket(ctx)
}

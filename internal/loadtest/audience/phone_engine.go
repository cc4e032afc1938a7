package audience

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/playout"
	sdk "github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// phoneEngine runs an SDK engine on a phone's clock, which is clockError ahead of the generator's. Its methods and
// callbacks take and give the generator's time.
type phoneEngine struct {
	*sdk.Engine
	clockError time.Duration
}

func newPhoneEngine(now time.Time, clockError time.Duration, config sdk.Config) *phoneEngine {
	if onVideo := config.OnVideo; onVideo != nil {
		config.OnVideo = func(now time.Time, frame playout.VideoFrame) {
			frame.PresentationTime = frame.PresentationTime.Add(-clockError)
			onVideo(now.Add(-clockError), frame)
		}
	}
	if onEvent := config.OnEvent; onEvent != nil {
		config.OnEvent = func(event sdk.Event) {
			event.Time = event.Time.Add(-clockError)
			onEvent(event)
		}
	}
	return &phoneEngine{sdk.New(now.Add(clockError), config), clockError}
}

func (e *phoneEngine) HandleDatagram(now time.Time, path udpio.Path, data []byte) {
	e.Engine.HandleDatagram(now.Add(e.clockError), path, data)
}

func (e *phoneEngine) HandleUnauthenticatedHeader(now time.Time, path udpio.Path, header []byte) {
	e.Engine.HandleUnauthenticatedHeader(now.Add(e.clockError), path, header)
}

func (e *phoneEngine) Poll(now time.Time, output udpio.Output) time.Time {
	deadline := e.Engine.Poll(now.Add(e.clockError), output)
	if deadline.IsZero() {
		return deadline
	}
	return deadline.Add(-e.clockError)
}

func (e *phoneEngine) NotifyNetworkChange(now time.Time, link uint32) {
	e.Engine.NotifyNetworkChange(now.Add(e.clockError), link)
}

func (e *phoneEngine) EnterBackground(now time.Time) bool {
	return e.Engine.EnterBackground(now.Add(e.clockError))
}

func (e *phoneEngine) HeldKeyframe(now time.Time) *media.Frame {
	return e.Engine.HeldKeyframe(now.Add(e.clockError))
}

func (e *phoneEngine) Leave(now time.Time, output udpio.Output) {
	e.Engine.Leave(now.Add(e.clockError), output)
}

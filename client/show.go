package client

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

// ShowState is the stage of a show.
type ShowState string

// The states of a show. A Viewer's own outage does not change the state.
const (
	// ShowNotStarted means that the show has had no host. The Viewer starts playing when one arrives.
	ShowNotStarted ShowState = "not_started"
	ShowLive       ShowState = "live"
	// ShowHostReconnecting means that the relay answers, and has had no media for 1.5 to 2 s.
	ShowHostReconnecting ShowState = "host_reconnecting"
	// ShowEnded means that the backend has ended the show, and Run returns ErrShowEnded; or that the host has been
	// absent for a minute, and the Viewer plays again if the host returns.
	ShowEnded ShowState = "ended"
)

// Cue is a message that the app's backend has posted to the show.
type Cue struct {
	ID   string
	Data json.RawMessage
	// Age is how far the video is past the post. It is near 0 unless the Viewer joined later or was offline.
	Age time.Duration
	// CaptureTime and PresentationTime are those of the video frame that carried the cue. PresentationTime is up
	// to 80 ms from now.
	CaptureTime, PresentationTime time.Time
}

func (v *Viewer) publishShowState() {
	state := v.engine.ShowState()
	if errors.Is(v.engine.Err(), ErrShowEnded) {
		state = control.ShowStateEnded
	}
	if v.options.OnShowStateChange != nil && state != control.ShowStateUnknown && state != v.showState {
		v.showState = state
		v.options.OnShowStateChange(ShowState(state.String()))
	}
}

func (v *Viewer) fireCues(frame *media.Frame, presentationTime time.Time) {
	if v.options.OnCue == nil || !frame.Track.IsVideo() {
		return
	}
	for _, message := range v.cues.ReadCues(frame.Data) {
		v.options.OnCue(Cue{
			ID: message.ID, Data: message.Data, Age: time.Duration(message.AgeMillis) * time.Millisecond,
			CaptureTime: time.UnixMicro(frame.CaptureTime), PresentationTime: presentationTime,
		})
	}
}

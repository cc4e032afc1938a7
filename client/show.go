package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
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

// heldFrame is a frame whose cues wait for the time of the engine's relay.
type heldFrame struct {
	engine           *viewer.Engine
	frame            *media.Frame
	presentationTime time.Time
}

func (v *Viewer) fireCues(frame *media.Frame, presentationTime time.Time) {
	if v.options.OnCue == nil || !frame.Track.IsVideo() || !cue.HasMessages(frame) {
		return
	}
	v.fireHeldCues()
	arrivalTime, hasAnswer := v.engine.ConvertToRelayTime(frame.ArrivalTime)
	if !hasAnswer {
		held := frame.Clone()
		held.Data = bytes.Clone(frame.Data)
		v.heldFrames = append(v.heldFrames, heldFrame{v.engine, held, presentationTime})
		return
	}
	for _, message := range v.cues.ReadCues(frame) {
		if !message.IsExpired(arrivalTime) {
			age := arrivalTime.Add(presentationTime.Sub(frame.ArrivalTime)).Sub(message.GetPostTime())
			v.options.OnCue(Cue{
				ID: message.ID, Data: message.Data, Age: age,
				CaptureTime: time.UnixMicro(frame.CaptureTime), PresentationTime: presentationTime,
			})
		}
	}
}

// fireHeldCues drops the frames of an earlier engine. The next keyframe repeats their unexpired cues.
func (v *Viewer) fireHeldCues() {
	if _, hasAnswer := v.engine.ConvertToRelayTime(time.Time{}); !hasAnswer {
		return
	}
	frames := v.heldFrames
	v.heldFrames = nil
	for _, held := range frames {
		if held.engine == v.engine {
			v.fireCues(held.frame, held.presentationTime)
		}
	}
}

// publishCues fires the cues that wait for no further frame. After the show's end, those are all in the buffer.
func (v *Viewer) publishCues(now time.Time) {
	if v.isEngineObsolete() {
		return
	}
	v.fireHeldCues()
	if errors.Is(v.engine.Err(), ErrShowEnded) {
		for frame := range v.engine.ListBufferedVideo() {
			v.fireCues(frame, now)
		}
	}
}

package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/playout"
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
	ID string
	// Key is empty, or says that this cue replaces the earlier one with the same Key.
	Key  string
	Data json.RawMessage
	// PostTime is on the clock of Viewer.GetServerTime. Age is the time from it to PresentationTime, so it includes the
	// Viewer's delay.
	PostTime time.Time
	Age      time.Duration
	// CaptureTime and PresentationTime are those of the frame that carried the cue: a video frame, or an audio frame
	// while the show has no video. PresentationTime is up to 80 ms from now, and not ahead of the show's deadline.
	CaptureTime, PresentationTime time.Time
}

// serverClock holds the relays' time at one local time. Both are zero until a relay has stated its time.
type serverClock struct{ localTime, serverTime time.Time }

// GetServerTime returns the present time on the relays' clock, which is that of all capture times and post times. It
// does not depend on the device's clock. isKnown is false until about a round trip after the first frame.
func (v *Viewer) GetServerTime() (serverTime time.Time, isKnown bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.clock.localTime.IsZero() {
		return time.Time{}, false
	}
	return v.clock.serverTime.Add(time.Since(v.clock.localTime)), true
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

// cueTolerance is by how much a frame may precede the show's deadline, and still fire its cues at once.
const cueTolerance = 30 * time.Millisecond

// cueFrame is a frame whose cues have not fired.
type cueFrame struct {
	engine           *viewer.Engine
	frame            *media.Frame
	presentationTime time.Time
}

func (v *Viewer) queueCues(frame *media.Frame, presentationTime time.Time) {
	if v.options.OnCue == nil || !cue.HasMessages(frame) {
		return
	}
	held := frame.Clone()
	held.Data = bytes.Clone(frame.Data)
	v.cueFrames = append(v.cueFrames, cueFrame{v.engine, held, presentationTime})
	v.fireCues(time.Now(), false)
}

// fireCues waits for the relay's time, and verifies it before it drops a cue as expired.
// Unless the show hasEnded, it also waits for the deadline of a frame that was
// presented ahead of it, as a join's first picture may be. It drops the frames of an earlier engine, whose unexpired
// cues the next keyframe repeats.
func (v *Viewer) fireCues(now time.Time, hasEnded bool) {
	for ; len(v.cueFrames) > 0; v.cueFrames = v.cueFrames[1:] {
		next := v.cueFrames[0]
		if next.engine != v.engine {
			continue
		}
		relayTime, isKnown := v.engine.ConvertToRelayTime(next.presentationTime)
		if !isKnown {
			return
		}
		delay, captureTime := v.engine.GetStatistics().Playout.PresentationDelay, time.UnixMicro(next.frame.CaptureTime)
		if lead := min(captureTime.Add(delay).Sub(relayTime), delay); lead > cueTolerance && !hasEnded {
			if next.presentationTime, relayTime = next.presentationTime.Add(lead), relayTime.Add(lead); next.presentationTime.Sub(now) > playout.VideoLead {
				return
			}
		}
		arrivalTime, _ := v.engine.ConvertToRelayTime(next.frame.ArrivalTime)
		if !hasEnded && cue.HasExpiredMessage(next.frame, arrivalTime) && !v.engine.VerifyRelayTime(now, next.frame.ArrivalTime) {
			return
		}
		for _, message := range v.cues.ReadCues(next.frame) {
			if postTime := message.GetPostTime(); !message.IsExpired(arrivalTime) {
				v.options.OnCue(Cue{
					ID: message.ID, Key: message.Key, Data: message.Data, PostTime: postTime, Age: max(relayTime.Sub(postTime), 0),
					CaptureTime: captureTime, PresentationTime: next.presentationTime,
				})
			}
		}
	}
}

// publishCues fires the cues that wait for no further frame. After the show's end, those are all in the buffer.
func (v *Viewer) publishCues(now time.Time) {
	if v.isEngineObsolete() {
		return
	}
	hasEnded := errors.Is(v.engine.Err(), ErrShowEnded)
	if hasEnded {
		for frame := range v.engine.ListBufferedFrames() {
			v.queueCues(frame, now)
		}
	}
	v.fireCues(now, hasEnded)
}

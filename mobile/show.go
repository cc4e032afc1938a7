package mobile

import (
	"time"

	"github.com/liverelay/liverelay/client"
)

// The states that ShowListener.OnShowStateChange reports. client.ShowState describes them.
const (
	ShowNotStarted       = string(client.ShowNotStarted)
	ShowLive             = string(client.ShowLive)
	ShowHostReconnecting = string(client.ShowHostReconnecting)
	ShowEnded            = string(client.ShowEnded)
)

// ShowListener receives the show's state and cues. It is called like a Listener.
type ShowListener interface {
	OnShowStateChange(state string)
	// OnCue receives a client.Cue, with its data as JSON. Its video frame is due delayMicros from now.
	OnCue(cueID, data string, ageMillis, delayMicros int64)
}

// Cue is a client.Cue, with its data as JSON. Its frame is due DelayMicros after the call that receives it.
type Cue struct {
	ID, Key, Data                          string
	PostTimeMillis, AgeMillis, DelayMicros int64
}

// CueListener receives the show's cues with all their fields. It is called like a Listener.
type CueListener interface {
	OnCue(cue *Cue)
}

// GetServerTimeMillis returns the relays' Unix time, which is the clock of capture times and post times. It returns 0
// while that is unknown.
func (p *Player) GetServerTimeMillis() int64 {
	serverTime, _ := p.viewer.GetServerTime()
	return max(serverTime.UnixMilli(), 0)
}

func connectShowListener(options *client.Options, listener ShowListener, cueListener CueListener) {
	if listener != nil {
		options.OnShowStateChange = func(state client.ShowState) { listener.OnShowStateChange(string(state)) }
	}
	options.OnCue = func(source client.Cue) {
		cue := &Cue{
			ID: source.ID, Key: source.Key, Data: string(source.Data), PostTimeMillis: source.PostTime.UnixMilli(),
			AgeMillis: source.Age.Milliseconds(), DelayMicros: max(time.Until(source.PresentationTime), 0).Microseconds(),
		}
		if listener != nil {
			listener.OnCue(cue.ID, cue.Data, cue.AgeMillis, cue.DelayMicros)
		}
		if cueListener != nil {
			cueListener.OnCue(cue)
		}
	}
}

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

func connectShowListener(options *client.Options, listener ShowListener) {
	if listener == nil {
		return
	}
	options.OnShowStateChange = func(state client.ShowState) { listener.OnShowStateChange(string(state)) }
	options.OnCue = func(cue client.Cue) {
		delay := max(time.Until(cue.PresentationTime), 0)
		listener.OnCue(cue.ID, string(cue.Data), cue.Age.Milliseconds(), delay.Microseconds())
	}
}

package client

import (
	"context"
	"fmt"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows"
)

const (
	// guestListTimeout is how long frames without a list must last, in a show without video, to mean that it has no guests.
	guestListTimeout = 1500 * time.Millisecond
	// All viewers learn of a new guest at once. They spread their joins over joinSpreadPerViewer times their number, up to
	// maxJoinSpread.
	joinSpreadPerViewer = 500 * time.Microsecond
	maxJoinSpread       = 3 * time.Second
)

// Guest is another person in a show.
type Guest struct {
	// Show is the name under which that person publishes. It identifies the Guest in other calls.
	Show string
	// Subject is the sub claim of that person's token. It may be empty.
	Subject string
}

func convertGuests(guests []shows.Guest) (converted []Guest) {
	for _, guest := range guests {
		converted = append(converted, Guest(guest))
	}
	return converted
}

// guestList follows the list in the frames of one engine.
type guestList struct {
	reader         cue.GuestReader
	firstFrameTime time.Time
	guests         []shows.Guest
	// isKnown is set once the frames have had a list, or would have had one. isDue is set until guests is published.
	isKnown, isDue bool
}

// readFrame takes a frame at its arrival, so that a guest's session is ready when its media is due.
func (l *guestList) readFrame(now time.Time, frame *media.Frame) {
	var isChanged bool
	l.guests, isChanged = l.reader.ReadGuests(frame)
	if l.firstFrameTime.IsZero() {
		l.firstFrameTime = now
	}
	if isChanged || !l.isKnown && (frame.Track.IsVideo() || now.Sub(l.firstFrameTime) > guestListTimeout) {
		l.isKnown, l.isDue = true, true
	}
}

// configureGuests shares the app's credentials with the guests, and makes its callbacks run one at a time.
func (v *Viewer) configureGuests() {
	g, options := &v.guests, &v.options
	g.host, g.isMuted, g.onChange, g.onVideo = v, options.OnFrame != nil, options.OnGuestsChange, options.OnGuestVideo
	g.tokens = newSharedSource(options.Token, options.RefreshToken)
	g.bootstrap = newSharedSource(string(options.Bootstrap), convertResult[string](options.RefreshBootstrap))
	_, options.RefreshToken = g.tokens.newUser()
	_, refreshBootstrap := g.bootstrap.newUser()
	options.RefreshBootstrap = convertResult[[]byte](refreshBootstrap)
	g.getRegion = func() string { return v.getLeadership().region }
	g.onFailure = func(show string, err error) {
		v.postTask(func(time.Time) { v.emitEvent(Event{Kind: EventGuestFailure, Reason: fmt.Sprintf("%s: %v", show, err)}) })
	}
	if g.onVideo != nil {
		options.OnVideo, options.OnEvent = serializeCallback(g, options.OnVideo), serializeCallback(g, options.OnEvent)
		options.OnCue, options.OnShowStateChange = serializeCallback(g, options.OnCue), serializeCallback(g, options.OnShowStateChange)
	}
}

func serializeCallback[Argument any](g *guestGroup, callback func(Argument)) func(Argument) {
	if callback == nil {
		return nil
	}
	return func(argument Argument) { g.runCallback(func() { callback(argument) }) }
}

// GetGuestStatistics returns a snapshot for the guest with that Show, or false if the Viewer does not play it.
func (v *Viewer) GetGuestStatistics(show string) (statistics Statistics, isPlayed bool) {
	return v.guests.getStatistics(show)
}

// publishGuests applies a new list.
func (v *Viewer) publishGuests(ctx context.Context, now time.Time) {
	list := &v.guestList
	if !list.isDue && !v.guests.isPlaying() || v.isEngineObsolete() {
		return
	}
	start := v.publishLeadership(now)
	if !list.isDue {
		return
	}
	list.isDue = false
	var spread time.Duration
	if start != nil && now.Sub(list.firstFrameTime) > guestListTimeout {
		spread = min(time.Duration(start.CrowdSize)*joinSpreadPerViewer, maxJoinSpread)
	}
	v.guests.applyList(ctx, convertGuests(list.guests), spread)
}

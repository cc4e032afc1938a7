package client

import (
	"net/http"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// configureParticipants prepares the group that plays the other participants with the Publisher's token.
func (p *Publisher) configureParticipants() {
	g, options := &p.participants, &p.options
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableKeepAlives = true                                                                                    // The connection would die with the phone's network.
	gateways, _ := NewGateways(&http.Client{Transport: transport, Timeout: bootstrapRefreshTimeout}, options.Gateways...) // validate has checked them.
	g.tokens = newSharedSource(options.Token, options.RefreshToken)
	g.bootstrap = newSharedSource("", convertResult[string](gateways.FetchBootstrap))
	g.getRegion = func() string { return p.GetStatistics().Region }
	g.onChange, g.onVideo = options.OnParticipantsChange, options.OnParticipantVideo
	g.onFailure = func(show string, err error) {
		if options.Logger != nil {
			options.Logger.Warn("a participant does not play", "show", show, "error", err)
		}
	}
}

// applyParticipants uses the list's Parent, which is empty for the host itself, and all its Guests.
func (p *Publisher) applyParticipants(list signaling.CueList) {
	participants := slices.DeleteFunc(convertGuests(list.Guests), func(guest Guest) bool { return guest.Show == p.options.Show })
	if list.Parent != "" {
		participants = slices.Insert(participants, 0, Guest{Show: list.Parent})
	}
	p.participants.applyList(p.runContext, participants, 0)
}

// ReadAudio is like Viewer.ReadAudio. It mixes the other participants, without a deadline and with the least buffer that
// the links allow. The samples are silent without PublisherOptions.OnParticipantsChange.
func (p *Publisher) ReadAudio(pcm []int16, outputLatency time.Duration) {
	clear(pcm)
	p.participants.mixAudio(time.Now(), pcm, outputLatency)
}

// GetParticipantStatistics returns a snapshot for the participant with that Show, or false if there is none.
func (p *Publisher) GetParticipantStatistics(show string) (statistics Statistics, isPlayed bool) {
	return p.participants.getStatistics(show)
}

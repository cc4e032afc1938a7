package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/media/audio"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/linkshare"
)

// A guest's session that has ended starts again after a half to one and a half rejoin intervals, because a relay's route may
// be older than the list. The interval doubles with each refused join, because the list is stale while the host is absent.
const (
	minRejoinInterval = time.Second
	maxRejoinInterval = 16 * time.Second
)

// guestGroup plays the other people in a show, each with a Viewer of its own. It serves a Viewer's guests and a Publisher's
// participants. One goroutine at a time calls applyList and stopPlayers.
type guestGroup struct {
	// host is nil for a Publisher.
	host              *Viewer
	tokens, bootstrap *sharedSource
	// getRegion returns the region in which to join, or "".
	getRegion func() string
	// The callbacks may be nil, except onFailure. They require callbackMutex, as do all others of the app.
	onChange      func([]Guest)
	onVideo       func(show string, frame VideoFrame)
	onFailure     func(show string, err error)
	callbackMutex sync.Mutex
	// isMuted makes the group only report the list.
	isMuted bool

	goroutines sync.WaitGroup
	// players is replaced as a whole. It has the order of reported.
	players  atomic.Pointer[[]*guestPlayer]
	reported []Guest
	// stopAllocation is nil unless allocateLink runs.
	stopAllocation context.CancelFunc

	allocatorMutex sync.Mutex
	allocator      linkshare.Allocator

	// mixMutex guards mixer. Only mixAudio takes it.
	mixMutex sync.Mutex
	mixer    audio.Mixer
}

// guestPlayer lasts as long as the list names its show.
type guestPlayer struct {
	show   string
	cancel context.CancelFunc
	// viewer is nil between two sessions.
	viewer atomic.Pointer[Viewer]
	// maxBitrate is the strict cap of its video.
	maxBitrate atomic.Int64
}

func (g *guestGroup) listPlayers() []*guestPlayer {
	if players := g.players.Load(); players != nil {
		return *players
	}
	return nil
}

func (g *guestGroup) isPlaying() bool { return len(g.listPlayers()) > 0 }

func (g *guestGroup) forEachViewer(visit func(*Viewer)) {
	for _, player := range g.listPlayers() {
		if viewer := player.viewer.Load(); viewer != nil {
			visit(viewer)
		}
	}
}

func (g *guestGroup) runCallback(callback func()) {
	g.callbackMutex.Lock()
	defer g.callbackMutex.Unlock()
	callback()
}

// applyList reports guests if they differ from the latest report, and starts each new one within spread.
func (g *guestGroup) applyList(ctx context.Context, guests []Guest, spread time.Duration) {
	g.callbackMutex.Lock() // No frame of a guest precedes the report of its arrival, or follows that of its departure.
	defer g.callbackMutex.Unlock()
	if !g.isMuted {
		g.replacePlayers(ctx, guests, spread)
	}
	if !slices.Equal(guests, g.reported) {
		if g.reported = guests; g.onChange != nil {
			g.onChange(slices.Clone(guests))
		}
	}
}

// stopPlayers ends all sessions, and reports nothing.
func (g *guestGroup) stopPlayers(ctx context.Context) { g.replacePlayers(ctx, nil, 0) }

func (g *guestGroup) replacePlayers(ctx context.Context, guests []Guest, spread time.Duration) {
	var players []*guestPlayer
	previous := g.listPlayers()
	for _, guest := range guests {
		if index := slices.IndexFunc(previous, func(p *guestPlayer) bool { return p.show == guest.Show }); index >= 0 {
			players = append(players, previous[index])
			continue
		}
		playerCtx, cancel := context.WithCancel(ctx)
		player := &guestPlayer{show: guest.Show, cancel: cancel}
		players = append(players, player)
		g.goroutines.Go(func() { g.runPlayer(playerCtx, player, rand.N(spread+1)) })
	}
	for _, player := range previous {
		if !slices.Contains(players, player) {
			player.cancel()
		}
	}
	g.players.Store(&players)
	switch {
	case len(players) > 0 && g.stopAllocation == nil:
		ctx, g.stopAllocation = context.WithCancel(ctx)
		g.goroutines.Go(func() { g.allocateLink(ctx) })
	case len(players) == 0 && g.stopAllocation != nil:
		g.stopAllocation()
		g.stopAllocation = nil
	}
}

// runPlayer opens one session after another, until ctx ends or another would be refused as well.
func (g *guestGroup) runPlayer(ctx context.Context, player *guestPlayer, delay time.Duration) {
	for interval := minRejoinInterval / 2; ; delay = interval/2 + rand.N(interval) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		interval = min(2*interval, maxRejoinInterval)
		viewer, err := g.newViewer(ctx, player)
		if err == nil {
			player.viewer.Store(viewer)
			g.updateCaps()
			err = viewer.Run(ctx)
			if player.viewer.Store(nil); viewer.GetStatistics().JoinCount > 0 {
				interval = minRejoinInterval
			}
		}
		g.runCallback(func() {
			if ctx.Err() == nil && !errors.Is(err, errGuestLeft) {
				g.onFailure(player.show, err)
			}
		})
		if errors.Is(err, ErrRevoked) || errors.Is(err, ErrSessionLimit) || errors.Is(err, ErrTokenExpired) {
			return
		}
	}
}

func (g *guestGroup) newViewer(ctx context.Context, player *guestPlayer) (*Viewer, error) {
	options := Options{Show: player.show}
	options.Token, options.RefreshToken = g.tokens.newUser()
	bootstrap, refreshBootstrap := g.bootstrap.newUser()
	if bootstrap == "" { // A Publisher fetches it for its first participant.
		var err error
		if bootstrap, err = refreshBootstrap(ctx); err != nil {
			return nil, err
		}
	}
	options.Bootstrap, options.RefreshBootstrap = []byte(bootstrap), convertResult[[]byte](refreshBootstrap)
	// A Publisher's origin may be in a region without entries. New reports an invalid document.
	if document, err := control.ParseBootstrap(options.Bootstrap); err == nil {
		if region := g.getRegion(); slices.Contains(listRegionNames(document.Regions), region) {
			options.Region = region
		}
	}
	if g.onVideo != nil {
		options.OnVideo = func(frame VideoFrame) {
			g.runCallback(func() {
				if ctx.Err() == nil && (g.host == nil || !g.host.isPaused.Load() && !g.host.awaitsPlay.Load()) {
					g.onVideo(player.show, frame)
				}
			})
		}
	}
	viewer, err := New(options)
	if err == nil {
		viewer.follower = &follower{leader: g.host, player: player}
	}
	return viewer, err
}

// mixAudio adds the sound of all players to pcm.
func (g *guestGroup) mixAudio(now time.Time, pcm []int16, outputLatency time.Duration) {
	if !g.isPlaying() {
		return
	}
	g.mixMutex.Lock()
	defer g.mixMutex.Unlock()
	g.mixer.Start(pcm)
	g.forEachViewer(func(viewer *Viewer) {
		g.mixer.Add(func(samples []int16) { viewer.audio.read(now, samples, outputLatency) })
	})
	g.mixer.Finish(pcm)
}

func (g *guestGroup) getStatistics(show string) (statistics Statistics, isPlayed bool) {
	for _, player := range g.listPlayers() {
		if player.show == show {
			if viewer := player.viewer.Load(); viewer != nil {
				statistics = viewer.GetStatistics()
			}
			return statistics, true
		}
	}
	return statistics, false
}

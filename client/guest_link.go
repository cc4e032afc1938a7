package client

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/linkshare"
	"github.com/liverelay/liverelay/internal/native/receiver"
	"github.com/liverelay/liverelay/internal/native/viewer"
)

// This file couples the Viewers of a guestGroup: in their relay, their timing and their share of the link.

const (
	// allocationInterval is the period at which the link is divided.
	allocationInterval = 100 * time.Millisecond
	// leadershipInterval is the period at which a host's Viewer tells those of its guests what it presents.
	leadershipInterval = 40 * time.Millisecond
)

// follower is the part of a Viewer that only those of a guestGroup have.
type follower struct {
	// leader is nil in a conversation, where nobody waits for another.
	leader *Viewer
	player *guestPlayer
}

// leadership is what a host's Viewer tells those of its guests. Both pointers outlast an interruption, and may be nil.
type leadership struct {
	updateTime   time.Time
	start        *viewer.Start
	region       string
	presentation *receiver.Presentation
}

// linkUse is one Viewer's side of a linkshare.Allocator.
type linkUse struct {
	// meter requires Viewer.mutex.
	meter linkshare.Meter
	// maxBitrate caps the host's video while it has guests, unless it is 0.
	maxBitrate atomic.Int64
}

// handleArrival sees each frame when it becomes decodable.
func (v *Viewer) handleArrival(now time.Time, frame *media.Frame) {
	if v.follower == nil {
		v.guestList.readFrame(now, frame)
	}
	v.mutex.Lock()
	v.link.meter.AddFrame(now, frame)
	v.mutex.Unlock()
}

func (v *Viewer) measureLinkUse(now time.Time) linkshare.Usage {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	usage := v.link.meter.GetUsage(now)
	usage.Capacity = v.statistics.LinkBitrate
	return usage
}

// publishLeadership returns the latest start.
func (v *Viewer) publishLeadership(now time.Time) *viewer.Start {
	next := v.getLeadership()
	if now.Sub(next.updateTime) < leadershipInterval {
		return next.start
	}
	next.updateTime = now
	if start := v.engine.ExportStart(); start != nil {
		next.start, next.region = start, v.GetStatistics().Region
	}
	if presentation, isKnown := v.engine.GetPresentation(now); isKnown {
		next.presentation = &presentation
	}
	v.leadership.Store(&next)
	return next.start
}

func (v *Viewer) getLeadership() leadership {
	if latest := v.leadership.Load(); latest != nil {
		return *latest
	}
	return leadership{}
}

// configureFollower starts a guest's engine at the host's relay, and keeps its share of the link out of the history.
func (v *Viewer) configureFollower(config *viewer.Config) {
	if v.follower == nil {
		return
	}
	config.History, config.Policy.IsConversation = nil, v.follower.leader == nil
	if leader := v.follower.leader; leader != nil {
		if latest := leader.getLeadership(); latest.region == v.regionNames[0] {
			config.Start = latest.start
		}
	}
}

// steerEngine applies the caps and the leader's timing.
func (v *Viewer) steerEngine() {
	if v.follower == nil {
		v.engine.SetMaxBitrate(linkshare.PickLowerCap(v.getMaxBitrate(), int(v.link.maxBitrate.Load())))
		return
	}
	v.engine.SetStrictMaxBitrate(int(v.follower.player.maxBitrate.Load()))
	if leader := v.follower.leader; leader != nil {
		if presentation := leader.getLeadership().presentation; presentation != nil {
			v.engine.FollowPresentation(*presentation)
		}
	}
}

func (g *guestGroup) notifyNetworkChange() {
	g.forEachViewer((*Viewer).NotifyNetworkChange)
	g.allocatorMutex.Lock()
	defer g.allocatorMutex.Unlock()
	g.allocator.ForgetLink()
}

func (g *guestGroup) allocateLink(ctx context.Context) {
	ticker := time.NewTicker(allocationInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
		g.updateCaps()
	}
}

// updateCaps divides the link. A Publisher's first participant is the host, or else the oldest guest, and ranks first.
func (g *guestGroup) updateCaps() {
	g.allocatorMutex.Lock()
	defer g.allocatorMutex.Unlock()
	now, players := time.Now(), g.listPlayers()
	usages := make([]linkshare.Usage, len(players))
	for index, player := range players {
		if viewer := player.viewer.Load(); viewer != nil {
			usages[index] = viewer.measureLinkUse(now)
		}
		usages[index].Name, usages[index].NeedsVideo = player.show, g.onVideo != nil
	}
	var host *linkshare.Usage
	appCap := math.MaxInt
	if g.host != nil {
		host, appCap = new(g.host.measureLinkUse(now)), cmp.Or(g.host.getMaxBitrate(), appCap)
	}
	hostCap, caps := g.allocator.Allocate(now, host, usages)
	for index, player := range players {
		player.maxBitrate.Store(int64(min(caps[index], appCap)))
	}
	if g.host != nil {
		g.host.link.maxBitrate.Store(int64(hostCap))
	}
}

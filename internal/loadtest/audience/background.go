package audience

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// A background viewer joins and settles like any other. Then it only acknowledges its media, without decrypting it.
// journal/generator-speed.md compares the load on the relays.
const (
	// fullShare of the viewers whom no event hits never become background viewers.
	fullShare = 0.2
	// backgroundDelay after its tap, all of a viewer's join metrics are known.
	backgroundDelay         = 12 * time.Second
	backgroundRetryInterval = time.Second
	// maxDeferredCount headers wait for a poll, so that a report that is due by its packet count is not late.
	maxDeferredCount = 32
)

// FeedPredicate selects among the feeds of shows on relays.
type FeedPredicate func(relay record.NodeIndex, show int) bool

// AllowBackground lets the viewers of the feeds that no fault is going to hit become background viewers.
func (a *Audience) AllowBackground(isUnaffected FeedPredicate) {
	a.isFeedUnaffected.Store(&isUnaffected)
}

// planBackground follows startChurn.
func (v *viewer) planBackground(now time.Time) {
	if v.HasBackgroundViewers && !v.isSwiper && !v.record.Probe && !v.churn.hasEvent &&
		v.newRandom(streamBackground, v.record.ID).Float64() >= fullShare {
		v.scheduleScored(now.Add(backgroundDelay), v.enterBackground)
	}
}

func (v *viewer) enterBackground(now time.Time) {
	if len(v.record.Disruptions) > 0 {
		return
	}
	p, isUnaffected := v.player.(*sdkPlayer), v.isFeedUnaffected.Load()
	isEligible := p.hasVideo && v.relay != nil && isUnaffected != nil && (*isUnaffected)(v.relay.Index, v.show)
	if !isEligible || !p.engine.EnterBackground(now) {
		v.scheduleScored(now.Add(backgroundRetryInterval), v.enterBackground)
		return
	}
	p.pullAudio(now)
	v.finishPlayback(v.tap, v.getOffset(now))
	v.record.IsBackground = true
	v.playback.hasAudio = false
	v.device.SetHeaderClient(p)
}

// SelectDelivery implements emulator.HeaderClient. It defers a header unless it can make feedback due.
func (p *sdkPlayer) SelectDelivery(data []byte) emulator.Delivery {
	packet, err := chunk.ParsePacket(data)
	if err != nil || packet.SSRC != uint32(p.connection) {
		return emulator.DeliverDatagram
	}
	followsGap := packet.SequenceNumber != p.latestSequenceNumber+1
	p.latestSequenceNumber = packet.SequenceNumber
	switch {
	case packet.Type != chunk.TypeChunk && !chunk.IsBundleType(packet.Type):
		return emulator.DeliverDatagram
	case followsGap || packet.FeedbackOverdue || packet.SequenceNumber%maxDeferredCount == 0:
		return emulator.DeliverHeader
	default:
		return emulator.DeferHeader
	}
}

// HandleHeader implements emulator.HeaderClient.
func (p *sdkPlayer) HandleHeader(now time.Time, path udpio.Path, header []byte) {
	p.inputTime = now
	p.engine.HandleUnauthenticatedHeader(now, path, header)
}

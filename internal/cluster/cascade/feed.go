package cascade

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/shows/succession"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// The delay between two queries for a publisher's cues doubles from minInputRetryDelay to maxInputRetryDelay.
const (
	minInputRetryDelay = 500 * time.Millisecond
	maxInputRetryDelay = 16 * time.Second
)

// holderKind is who holds a Feed.
type holderKind uint8

const (
	holderViewer holderKind = iota
	holderJoin
	holderChild
	holderHost
	holderKindCount
)

// Feed is one holder's reference to a show on this relay.
type Feed struct {
	// Stream is shared by all holders of the feed.
	Stream *media.Stream

	state *feedState
	kind  holderKind
	// child is set for a holderChild.
	child *childState
	// Manager.mutex guards isReleased and isHidden.
	isReleased, isHidden bool
}

// Acquire returns the feed of show for one viewer, and pulls the show if necessary. The show need not
// have a host yet.
func (m *Manager) Acquire(show string) *Feed {
	now := m.lock()
	defer m.mutex.Unlock()
	feed := m.getOrCreateFeed(now, feedKey{show: show})
	feed.demand.RecordJoin()
	m.balancer.AddViewers(1)
	return feed.addHolder(now, holderViewer)
}

// AcquireForJoin is like Acquire, but counts neither as a viewer nor as demand. It is for a join that may be a replay,
// and for an egress server.
func (m *Manager) AcquireForJoin(show string) *Feed {
	now := m.lock()
	defer m.mutex.Unlock()
	return m.getOrCreateFeed(now, feedKey{show: show}).addHolder(now, holderJoin)
}

// NewOfferTime returns the origin.Host.OfferTime of an offer that arrives now.
func (m *Manager) NewOfferTime() time.Time { return m.originRelay.NewOfferTime() }

// AddHost connects a publisher of show to this relay, once its first frame has arrived.
func (m *Manager) AddHost(show string, host origin.Host) *origin.Publication {
	now := m.lock()
	defer m.mutex.Unlock()
	feed := m.getOrCreateFeed(now, feedKey{show: show})
	reference := feed.addHolder(now, holderHost)
	publication := feed.source.AddHost(now, host, func(closed *origin.Publication) {
		defer reference.Release()
		now := m.lock()
		defer m.mutex.Unlock()
		feed.source.RemoveHost(now, closed)
	})
	if publication.State() == origin.StateLoading {
		m.startWorker(func(ctx context.Context) { m.loadBackendInput(ctx, feed, publication) })
	}
	return publication
}

// loadBackendInput lets publication start after the first query. The leader's first decision has the cues too, but there
// may be no leader.
func (m *Manager) loadBackendInput(ctx context.Context, feed *feedState, publication *origin.Publication) {
	deadline := time.Now().Add(succession.InputTimeout)
	for delay, isMissing := minInputRetryDelay, true; isMissing && ctx.Err() == nil; delay = min(2*delay, maxInputRetryDelay) {
		input, _ := m.options.Registry.FetchBackendInput(ctx, feed.show) // A failure gives the zero value.
		now := m.lock()
		// The previous origin's frames have the cues too, and this feed pulls them while the publisher waits.
		for input.Show == "" && now.Before(deadline) && feed.source.AwaitsPreviousFrames(now) && ctx.Err() == nil {
			m.mutex.Unlock()
			periodic.Sleep(ctx, min(origin.HeartbeatPollInterval, deadline.Sub(now)))
			now = m.lock()
		}
		isMissing = feed.source.FinishLoading(now, publication, input)
		if m.mutex.Unlock(); isMissing {
			periodic.Sleep(ctx, delay)
		}
	}
}

// addHolder requires Manager.mutex.
func (f *feedState) addHolder(now time.Time, kind holderKind) *Feed {
	f.source.RemoveEndedFrames(now)
	f.holderCounts[kind]++
	f.updateSubtreeViewerCount()
	f.updateHeartbeats()
	f.updateShowState(now)
	return &Feed{Stream: f.source.Stream, state: f, kind: kind}
}

// Release drops the reference. Later calls do nothing.
func (f *Feed) Release() {
	manager := f.state.manager
	manager.mutex.Lock()
	defer manager.mutex.Unlock()
	if f.isReleased {
		return
	}
	f.isReleased = true
	f.state.holderCounts[f.kind]--
	f.state.updateHeartbeats()
	if f.kind == holderViewer {
		manager.balancer.AddViewers(-1)
	}
	if f.isHidden {
		f.state.hiddenViewerCount--
	}
}

// SetViewerHidden keeps the feed's viewer out of the counts that the backend reads, or returns it to them. A hidden
// viewer still counts as load.
func (f *Feed) SetViewerHidden(isHidden bool) {
	f.state.manager.mutex.Lock()
	defer f.state.manager.mutex.Unlock()
	if f.kind != holderViewer || f.isHidden == isHidden || f.isReleased {
		return
	}
	if f.isHidden = isHidden; isHidden {
		f.state.hiddenViewerCount++
	} else {
		f.state.hiddenViewerCount--
	}
}

// countAudience requires Manager.mutex.
func (f *feedState) countAudience() int { return f.holderCounts[holderViewer] - f.hiddenViewerCount }

// IsCutOff reports whether viewers would do better on another relay: this one is isolated, or gets the frames
// of a live origin too late or not at all. A dead origin or a late host leaves it false.
func (f *Feed) IsCutOff() bool { return f.state.isCutOff.Load() || f.state.manager.isIsolated.Load() }

package cascade

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
)

// lookupTimeout limits how long AddHost waits for the previous host's record.
const lookupTimeout = 100 * time.Millisecond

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
	// Manager.mutex guards isReleased.
	isReleased bool
}

// Acquire returns the feed of show for one viewer, and pulls the show if necessary. The show need not
// have a host yet.
func (m *Manager) Acquire(show string) *Feed {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	feed := m.getOrCreateFeed(now, feedKey{show: show})
	feed.demand.RecordJoin()
	m.balancer.AddViewers(1)
	return feed.addHolder(now, holderViewer)
}

// AcquireForJoin is like Acquire for a join that may be a replay, and so counts neither as a viewer nor as demand.
func (m *Manager) AcquireForJoin(show string) *Feed {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	return m.getOrCreateFeed(now, feedKey{show: show}).addHolder(now, holderJoin)
}

// AddHost connects a host of show to this relay, under the rules of origin.Source.AddHost. It blocks for one
// directory lookup, at most 100 ms. If that finds no record of a host who reconnects, it also asks the stores.
func (m *Manager) AddHost(show string, host origin.Host) *origin.Publication {
	m.mutex.Lock()
	feed := m.getOrCreateFeed(time.Now(), feedKey{show: show})
	reference := feed.addHolder(time.Now(), holderHost)
	m.mutex.Unlock()
	select {
	case <-feed.firstAnswer:
	case <-time.After(lookupTimeout):
	}
	if host.PreviousID != 0 {
		feed.restoreHostOrder()
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	publication := feed.source.AddHost(time.Now(), host, reference.Release)
	m.startWorker(func(ctx context.Context) {
		if m.options.FollowCues != nil {
			stop := m.options.FollowCues(show, publication.AddCues)
			defer stop()
		}
		publication.Run(ctx)
	})
	return publication
}

// addHolder requires Manager.mutex.
func (f *feedState) addHolder(now time.Time, kind holderKind) *Feed {
	f.source.RemoveEndedFrames(now)
	f.holderCounts[kind]++
	f.updateSubtreeViewerCount()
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
	if f.kind == holderViewer {
		manager.balancer.AddViewers(-1)
	}
}

// IsCutOff reports whether viewers would do better on another relay: this one is isolated, cannot reach the show's
// directory, or gets the frames of a live origin too late or not at all. A dead origin or a late host leaves it false.
func (f *Feed) IsCutOff() bool { return f.state.isCutOff.Load() || f.state.manager.isIsolated.Load() }

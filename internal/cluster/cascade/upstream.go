package cascade

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// localSilenceTimeout is two missed heartbeats or keepalives, plus jitter.
	localSilenceTimeout = 2*origin.HeartbeatInterval + 20*time.Millisecond
	// backboneSilenceTimeout also covers one round trip between any two regions.
	backboneSilenceTimeout = 400 * time.Millisecond
	// parentRecoveryTimeout is how long a parent that answers may have no frames. It covers the parent's
	// own re-parenting, or its cold start across the backbone.
	parentRecoveryTimeout = 600 * time.Millisecond
	// linkRetryInterval is the silence after which a link is closed, so that it can be opened again.
	linkRetryInterval = time.Second
	// upstreamPollInterval is the resolution of these timeouts.
	upstreamPollInterval = 20 * time.Millisecond
	// maxLinkLag is how many frames a link may be behind the cache and still count as delivering.
	maxLinkLag = 3
	// maxTrackLag is how far one track of a link may be behind the cache while its other tracks count.
	maxTrackLag = 500 * time.Millisecond
	// transitDelay is the silence after which a root asks other regions for a route to the origin.
	transitDelay           = 500 * time.Millisecond
	transitRequestInterval = 5 * time.Second
)

// parentSession is the viewer side of a connection to a parent: a *viewer.Engine in node mode.
type parentSession interface {
	HandleDatagram(now time.Time, path udpio.Path, data []byte)
	Poll(now time.Time, output udpio.Output) time.Time
	Leave(now time.Time, output udpio.Output)
	RequestKeyframe(track media.Track)
	Err() error
}

// sessionConfig describes a session that continues after the frames in stream.
type sessionConfig struct {
	address     netip.AddrPort
	show, token string
	stream      *media.Stream
	onFrame     func(now time.Time, frame *media.Frame)
}

type link struct {
	parent                                    candidate
	session                                   parentSession
	silenceTimeout                            time.Duration
	openTime, lastDatagramTime, lastFrameTime time.Time
	// lastLateTime is when a frame was last more than maxTrackLag behind the cache.
	lastLateTime time.Time
	// comparisonEndTime keeps the link open beside a more preferred one that delivers.
	comparisonEndTime time.Time
}

func (l *link) isDelivering(now time.Time) bool {
	return now.Sub(l.lastFrameTime) < l.silenceTimeout && now.Sub(l.lastLateTime) >= latenessTimeout &&
		l.session.Err() == nil
}

// upstream is the sans-I/O state machine that pulls one generation of a show into a feed.
//
// While no link delivers, it opens links to one candidate after another and keeps them all, because
// silence does not say which relay above has failed. Once a link delivers, it closes the less preferred
// ones and keeps trying the more preferred, so a tree converges without a gap.
//
// While frames are late, it briefly opens one more link. If that one is ahead, the late link falls behind
// the cache and no longer counts as delivering.
type upstream struct {
	manager *Manager
	feed    *feedState
	record  origin.CachedRecord

	// parent is the preferred delivering candidate, or nil.
	parent         atomic.Pointer[candidate]
	transitParents atomic.Pointer[[]candidate]

	candidates             []candidate
	topologyVersion        uint64
	listedTransitParents   *[]candidate
	links                  []*link
	nextCandidateIndex     int
	silenceStart           time.Time
	nextProbeTime          time.Time
	nextTransitRequestTime time.Time
	lateness               latenessDetector
	isComparisonDue        bool
	nextComparisonIndex    int

	// outdatedLinks date from before keyRevision, and last at most until renewalEndTime.
	outdatedLinks  []*link
	keyRevision    int
	renewalEndTime time.Time
}

// newUpstream requires Manager.mutex.
func newUpstream(now time.Time, feed *feedState) *upstream {
	u := &upstream{manager: feed.manager, feed: feed, record: *feed.source.Record(), silenceStart: now}
	score := rendezvous.HashShow(feed.show).Score(u.manager.self.Relay)
	u.lateness.jitter = time.Duration(score % uint64(maxComparisonJitter))
	return u
}

// HandleDatagram passes a datagram to the links of its source. Each session ignores those of another.
func (u *upstream) HandleDatagram(now time.Time, path udpio.Path, data []byte) {
	for link := range u.allLinks {
		if link.parent.Address == path.Remote && link.session.Err() == nil {
			link.lastDatagramTime = now
			link.session.HandleDatagram(now, path, data)
		}
	}
}

// allLinks iterates over links and outdatedLinks.
func (u *upstream) allLinks(yield func(*link) bool) {
	for _, links := range [...][]*link{u.links, u.outdatedLinks} {
		for _, link := range links {
			if !yield(link) {
				return
			}
		}
	}
}

// Poll opens, polls and closes links, and returns the next deadline.
func (u *upstream) Poll(now time.Time, output udpio.Output) time.Time {
	u.updateCandidates()
	u.renewLinks(now)
	best, bestIndex := u.findBestLink(now)
	if best != nil || !now.Before(u.renewalEndTime) {
		u.closeOutdatedLinks(now, output)
	}
	u.closeLinks(now, output, func(link *link) bool {
		return now.Sub(link.lastDatagramTime) >= linkRetryInterval ||
			(best != nil && link != best && u.getPreference(link) >= bestIndex && now.After(link.comparisonEndTime))
	})
	deadline := now.Add(upstreamPollInterval)
	if best == nil {
		u.parent.Store(nil)
		u.recoverFeed(now)
	} else {
		deadline = best.lastFrameTime.Add(best.silenceTimeout)
		u.parent.Store(&best.parent)
		for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
			if u.feed.source.Stream.TakeKeyframeRequest(track) {
				best.session.RequestKeyframe(track)
			}
		}
		if u.isComparisonDue {
			u.isComparisonDue = false
			u.openComparisonLink(now)
		}
		if bestIndex == 0 {
			u.nextCandidateIndex = 0
		} else if !now.Before(u.nextProbeTime) {
			u.nextProbeTime = now.Add(parentRecoveryTimeout)
			u.openNextLink(now, u.candidates[:bestIndex], &u.nextCandidateIndex)
		}
	}
	for link := range u.allLinks {
		deadline = transport.PickEarlier(deadline, link.session.Poll(now, output))
	}
	return deadline
}

// Err implements udpio.Machine. An upstream never gives up.
func (*upstream) Err() error { return nil }

func (u *upstream) updateCandidates() {
	snapshot, transitParents := u.manager.members.GetSnapshot(), u.transitParents.Load()
	if u.candidates != nil && snapshot.TopologyVersion == u.topologyVersion &&
		transitParents == u.listedTransitParents {
		return
	}
	u.topologyVersion, u.listedTransitParents = snapshot.TopologyVersion, transitParents
	members := snapshot.Members
	if u.feed.transit {
		members = nil // That leaves the origin as the only candidate.
	}
	u.candidates = listCandidates(&u.record.Record, u.manager.self, members, u.manager.options.FanOut)
	if transitParents != nil && u.isRoot() {
		u.candidates = append(u.candidates, *transitParents...)
	}
}

func (u *upstream) isRoot() bool { return u.candidates[0].Node == u.record.Origin }

// getPreference returns the index of the link's parent, or len(candidates) if it is no longer a candidate.
func (u *upstream) getPreference(link *link) int {
	for index := range u.candidates {
		if u.candidates[index].Address == link.parent.Address {
			return index
		}
	}
	return len(u.candidates)
}

func (u *upstream) findBestLink(now time.Time) (best *link, bestIndex int) {
	for _, link := range u.links {
		if index := u.getPreference(link); link.isDelivering(now) && (best == nil || index < bestIndex) {
			best, bestIndex = link, index
		}
	}
	return best, bestIndex
}

func (u *upstream) findLink(address netip.AddrPort) *link {
	for _, link := range u.links {
		if link.parent.Address == address {
			return link
		}
	}
	return nil
}

// recoverFeed opens another link, unless the newest one may still start to deliver.
func (u *upstream) recoverFeed(now time.Time) {
	silence := now.Sub(u.silenceStart)
	isRemoteRoot := u.isRoot() && !u.feed.transit && u.record.Origin.Region != u.manager.self.Region
	if isRemoteRoot && silence >= transitDelay && !now.Before(u.nextTransitRequestTime) {
		u.nextTransitRequestTime = now.Add(transitRequestInterval)
		go u.manager.regions.findTransitParents(&u.record.Record, &u.transitParents)
	}
	if len(u.links) > 0 {
		newest := u.links[len(u.links)-1]
		isResponsive := newest.session.Err() == nil && now.Sub(newest.lastDatagramTime) < newest.silenceTimeout
		if isResponsive && min(silence, now.Sub(newest.openTime)) < parentRecoveryTimeout {
			return
		}
	}
	u.openNextLink(now, u.candidates, &u.nextCandidateIndex)
}

func (u *upstream) openComparisonLink(now time.Time) {
	if opened := u.openNextLink(now, u.candidates, &u.nextComparisonIndex); opened != nil {
		opened.comparisonEndTime = now.Add(comparisonDuration)
	}
}

// openNextLink opens a link to the next of candidates, in round-robin order, that has none. It returns nil
// if there is no such candidate.
func (u *upstream) openNextLink(now time.Time, candidates []candidate, nextIndex *int) *link {
	for offset := range candidates {
		index := (min(*nextIndex, len(candidates)) + offset) % len(candidates)
		parent := candidates[index]
		if u.findLink(parent.Address) == nil && now.Sub(u.silenceStart) >= parent.minSilence {
			*nextIndex = index + 1
			return u.openLink(now, parent)
		}
	}
	return nil
}

func (u *upstream) openLink(now time.Time, parent candidate) *link {
	opened := &link{parent: parent, silenceTimeout: localSilenceTimeout, openTime: now, lastDatagramTime: now}
	if parent.Node.Region != u.manager.self.Region {
		opened.silenceTimeout = backboneSilenceTimeout
	}
	opened.session = u.manager.network.openSession(now, sessionConfig{
		address: parent.Address, show: u.record.Show, token: u.manager.makeChildToken(now, u, parent),
		stream:  u.feed.source.Stream,
		onFrame: func(now time.Time, frame *media.Frame) { u.handleFrame(now, opened, frame) },
	})
	u.links = append(u.links, opened)
	u.manager.openedLinkCount.Add(1)
	return opened
}

func (u *upstream) handleFrame(now time.Time, source *link, frame *media.Frame) {
	if u.feed.upstream.Load() != u {
		return // The feed has a newer record, under which this link might close a loop.
	}
	if isAppended := u.feed.source.Stream.Append(frame); isAppended {
		u.feed.source.RecordArrival(now, frame)
		u.isComparisonDue = u.lateness.recordFrame(now, frame) || u.isComparisonDue
	} else if latest := u.feed.source.Stream.GetLatest(frame.Track); latest == nil {
		return
	} else if frame.Position+maxLinkLag < latest.Position {
		if latest.CaptureTime-frame.CaptureTime > maxTrackLag.Microseconds() {
			source.lastLateTime = now
		}
		return
	}
	source.lastFrameTime, u.silenceStart = now, now
}

func (u *upstream) closeLinks(now time.Time, output udpio.Output, shouldClose func(*link) bool) {
	u.links = slices.DeleteFunc(u.links, func(link *link) bool {
		if !shouldClose(link) {
			return false
		}
		link.session.Leave(now, output)
		return true
	})
}

func (u *upstream) closeAllLinks(now time.Time, output udpio.Output) {
	u.closeLinks(now, output, func(*link) bool { return true })
	u.closeOutdatedLinks(now, output)
}

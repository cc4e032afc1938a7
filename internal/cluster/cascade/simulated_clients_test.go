package cascade

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	testShow      = "show"
	frameInterval = time.Second / 30
	gopFrameCount = 60
)

// startHost publishes 30 frames a second with a 2 s GOP. Each frame's data is the origin's name.
func (n *node) startHost(show string, standby bool) *origin.Publication {
	host := origin.Host{IsStandby: standby}
	binary.BigEndian.PutUint64(host.Identity.TokenHash[:], n.fleet.tokenCount.Add(1))
	return n.startHostAs(show, host)
}

func (n *node) startHostAs(show string, host origin.Host) *origin.Publication {
	host.OfferTime = n.NewOfferTime()
	publication := n.AddHost(show, host)
	n.fleet.workers.Go(func() {
		for index := 0; n.ctx.Err() == nil; index++ {
			publication.AppendFrame(&media.Frame{
				Track: media.FirstVideoTrack, Keyframe: index%gopFrameCount == 0, Data: []byte(n.member.Name),
				CaptureTime: time.Now().Add(-time.Duration(n.hostDelay.Load())).UnixMicro(),
			})
			time.Sleep(frameInterval)
		}
	})
	time.Sleep(2*simulatedLocalDelay + time.Microsecond) // A voter has returned the show's cues.
	return publication
}

// observer is a viewer that measures the gaps between video frames at its relay.
type observer struct {
	*Feed
	mutex        sync.Mutex
	latest       *media.Frame
	lastTime     time.Time
	longestGap   time.Duration
	missingCount int
}

func (n *node) startObserver(show string) *observer {
	o := &observer{Feed: n.Acquire(show), lastTime: time.Now()}
	o.Stream.Subscribe(func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		frame := o.Stream.GetLatest(media.FirstVideoTrack)
		if frame == nil || frame == o.latest {
			return
		}
		if o.latest != nil && frame.Generation == o.latest.Generation {
			o.missingCount += int(frame.Position - o.latest.Position - 1)
		}
		o.latest, o.longestGap, o.lastTime = frame, max(o.longestGap, time.Since(o.lastTime)), time.Now()
	})
	return o
}

// takeLongestGap returns the longest wait for a frame since the previous call, the present wait included.
func (o *observer) takeLongestGap() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	gap := max(o.longestGap, time.Since(o.lastTime))
	o.longestGap = 0
	return gap
}

type observers map[*node]*observer

func startObservers(nodes ...*node) observers {
	started := observers{}
	for _, n := range nodes {
		started[n] = n.startObserver(testShow)
	}
	return started
}

// checkPlayback requires that every live relay plays the host at origin, has missed no frame, and has
// had no gap above gapLimit since the previous check.
func (o observers) checkPlayback(phase string, originNode *node, gapLimit time.Duration) {
	t := originNode.fleet.t
	t.Helper()
	var longestGap time.Duration
	for n, observer := range o {
		if n.ctx.Err() != nil {
			continue
		}
		longestGap = max(longestGap, observer.takeLongestGap())
		observer.mutex.Lock()
		latest, missingCount, age := observer.latest, observer.missingCount, time.Since(observer.lastTime)
		observer.mutex.Unlock()
		if latest == nil || string(latest.Data) != originNode.member.Name || missingCount > 0 || age > 2*frameInterval {
			t.Fatalf("%s: %s misses %d frames, and its latest is %v old or not from %s: %+v",
				phase, n.member.Name, missingCount, age, originNode.member.Name, n.ListShows())
		}
	}
	t.Logf("%s: longest gap %v", phase, longestGap.Round(time.Millisecond))
	if longestGap > gapLimit {
		t.Errorf("%s: longest gap = %v, expected at most %v", phase, longestGap, gapLimit)
	}
}

// rankNodes returns the live nodes by descending score for testShow.
func rankNodes(nodes []*node) []*node {
	hash := rendezvous.HashShow(testShow)
	ranked := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.ctx.Err() != nil })
	slices.SortFunc(ranked, func(a, b *node) int { return cmp.Compare(hash.Score(b.member.ID), hash.Score(a.member.ID)) })
	return ranked
}

// treeShape holds the maxima over the tree of testShow.
type treeShape struct{ depth, childCount, copiesPerRegion int }

func (f *fleet) measureTree() (shape treeShape) {
	parents := map[string]string{}
	for _, region := range f.regions {
		copyCount := 0
		for _, n := range rankNodes(region) {
			for _, status := range n.ListShows() {
				if status.Show == testShow && !status.IsOrigin {
					parents[n.member.Name] = status.ParentName
					shape.childCount = max(shape.childCount, status.ChildCount)
				}
			}
		}
		f.mutex.Lock()
		for u, sessions := range f.sessions {
			for _, s := range sessions {
				if u.route.Show == testShow && s.child.member.Region == region[0].member.Region && s.delay == simulatedBackboneDelay {
					copyCount++
				}
			}
		}
		f.mutex.Unlock()
		shape.copiesPerRegion = max(shape.copiesPerRegion, copyCount)
	}
	for name := range parents {
		depth := 0
		// Two roots can be each other's parent, one of them through its transit feed.
		for ; parents[name] != "" && depth <= len(parents); name = parents[name] {
			depth++
		}
		shape.depth = max(shape.depth, depth)
	}
	return shape
}

func (f *fleet) checkTree(phase string, limit treeShape) {
	f.t.Helper()
	if f.isSmallShowVariant {
		limit.childCount = DefaultFanOut
	}
	shape := f.measureTree()
	f.t.Logf("%s: %+v", phase, shape)
	if shape.depth > limit.depth || shape.childCount > limit.childCount || shape.copiesPerRegion > limit.copiesPerRegion {
		f.t.Errorf("%s: tree = %+v, expected at most %+v", phase, shape, limit)
	}
}

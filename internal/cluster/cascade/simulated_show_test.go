package cascade

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

// This file has the hosts, the viewers and the backend of testShow in a deployment.

const (
	encoderFrameInterval = 200 * time.Millisecond
	encoderGOPFrameCount = 5
	// An encoder leaves a silent origin after encoderTimeout, and an origin closes a silent host after sessionTimeout.
	encoderTimeout = 3 * time.Second
	sessionTimeout = 30 * time.Second
)

// backend holds all versions of the events that gateways have sent.
type backend struct {
	mutex  sync.Mutex
	events map[backendEvent]bool
}

type backendEvent struct {
	sequence  uint64
	state     control.ShowState
	timestamp int64
}

func (e backendEvent) String() string { return fmt.Sprint(e.sequence, " ", e.state, " ", e.timestamp) }

// deliverEvents stands for a webhook.Sender whose backend always answers.
func (p *process) deliverEvents(ctx context.Context) {
	b := &p.deployment.backend
	for ; ctx.Err() == nil && !p.deployment.areWebhooksDisabled.Load(); time.Sleep(500 * time.Millisecond) {
		p.waitWhilePaused(ctx)
		for _, entry := range p.log.ListUndeliveredEvents(time.Now()) {
			b.mutex.Lock()
			if b.events == nil {
				b.events = map[backendEvent]bool{}
			}
			b.events[backendEvent{entry.Event.Sequence, entry.Event.State, entry.Event.Time}] = true
			b.mutex.Unlock()
			p.log.PublishEntry(entry.WithStage(showlog.StageDelivered))
		}
	}
}

// listEvents returns the events in the order of their sequences.
func (b *backend) listEvents() []backendEvent {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(b.events), func(a, b backendEvent) int { return cmp.Compare(a.sequence, b.sequence) })
}

func (b *backend) getState() control.ShowState {
	if events := b.listEvents(); len(events) > 0 {
		return events[len(events)-1].state
	}
	return control.ShowStateNotStarted
}

// encoder is a host that reconnects until it is stopped or replaced. Each frame's data is its name.
type encoder struct {
	deployment *deployment
	name       string
	host       origin.Host
	// relay is the origin of its latest connection.
	relay                 atomic.Pointer[process]
	isStopped, hasCrashed atomic.Bool
	// isMuted keeps it connected without frames.
	isMuted atomic.Bool
}

// startEncoder connects to relay first, and then to the next relay that serves, in that region if it has one.
func (d *deployment) startEncoder(relay *process, isStandby bool) *encoder {
	number := d.instanceCount.Add(1)
	e := &encoder{deployment: d, name: fmt.Sprint("encoder-", number), host: makeHost(byte(number))}
	e.host.IsStandby, e.host.Identity.IssuedAt = isStandby, time.Now().Unix()
	e.relay.Store(relay)
	d.workers.Go(func() {
		for !e.isStopped.Load() && d.ctx.Err() == nil {
			if relay := e.pickRelay(); relay != nil {
				e.relay.Store(relay)
				e.runConnection(relay)
			}
			time.Sleep(time.Second)
		}
	})
	return e
}

func (p *process) isServing() bool {
	return p.isRelay() && p.ctx.Err() == nil && !p.isPaused() && !p.isMarkedIsolated.Load()
}

func (e *encoder) pickRelay() *process {
	previous := e.relay.Load()
	if previous.isServing() {
		return previous
	}
	relays := e.deployment.listProcesses((*process).isServing)
	if len(relays) == 0 {
		return nil
	}
	return relays[max(0, slices.IndexFunc(relays, previous.sharesRegion))]
}

func (e *encoder) runConnection(relay *process) {
	e.host.OfferTime = time.Now()
	publication := relay.AddHost(testShow, e.host)
	e.host.PreviousID = e.host.ID()
	answerTime := time.Now()
	for index := 0; !e.isStopped.Load() && time.Since(answerTime) < encoderTimeout; index++ {
		if relay.ctx.Err() == nil && !relay.isPaused() {
			answerTime = time.Now()
			if state := publication.State(); state.IsFinal() {
				e.isStopped.CompareAndSwap(false, state == origin.StateReplaced)
				break
			}
			if !e.isMuted.Load() {
				publication.AppendFrame(&media.Frame{
					Track: media.FirstVideoTrack, Keyframe: index%encoderGOPFrameCount == 0, Data: []byte(e.name),
					CaptureTime: time.Now().UnixMicro(),
				})
			}
		}
		time.Sleep(encoderFrameInterval)
	}
	var closeDelay time.Duration
	if e.hasCrashed.Load() || relay.isPaused() {
		closeDelay = sessionTimeout - time.Since(answerTime)
	}
	time.AfterFunc(closeDelay, func() {
		if relay.isPaused() {
			relay.waitWhilePaused(relay.ctx)
			time.Sleep(sessionTimeout) // The packets in its socket have restarted the timeout.
		}
		publication.Close()
	})
}

func (e *encoder) stop() { e.isStopped.Store(true) }

func (e *encoder) crash() {
	e.hasCrashed.Store(true)
	e.stop()
}

// startViewers gives each relay without one a viewer.
func (d *deployment) startViewers() {
	for _, relay := range d.listProcesses((*process).isRelay) {
		if relay.viewer.Load() == nil {
			relay.viewer.Store(relay.Acquire(testShow))
		}
	}
}

// findDisagreement returns an error unless the backend, all gateways and all viewers have the expected state, and the
// viewers play source, which may be nil.
func (d *deployment) findDisagreement(expected control.ShowState, source *encoder) error {
	if state := d.backend.getState(); state != expected {
		return fmt.Errorf("the highest sequence is %s, expected %s: %v", state, expected, d.backend.listEvents())
	}
	for _, gateway := range d.listProcesses((*process).isGateway) {
		if state := gateway.fetchAudienceState(); state != expected {
			return fmt.Errorf("/audience of %s is %s, expected %s", gateway.member.Name, state, expected)
		}
	}
	for _, relay := range d.listProcesses(func(p *process) bool { return p.viewer.Load() != nil }) {
		viewer, playedName := relay.viewer.Load(), ""
		if frame := viewer.Stream.GetLatest(media.FirstVideoTrack); frame != nil && time.Since(frame.ArrivalTime) < time.Second {
			playedName = string(frame.Data)
		}
		if expectedName := cmp.Or(source, &encoder{}).name; viewer.ShowState() != expected || playedName != expectedName {
			return fmt.Errorf("the viewer of %s is told %s and plays %q, expected %s and %q: %+v",
				relay.member.Name, viewer.ShowState(), playedName, expected, expectedName, relay.ListShows())
		}
	}
	return nil
}

func (d *deployment) requireState(phase string, expected control.ShowState, source *encoder) {
	d.t.Helper()
	if err := d.findDisagreement(expected, source); err != nil {
		d.t.Fatalf("%s: %v", phase, err)
	}
}

// requireStateFor calls requireState once a second for duration.
func (d *deployment) requireStateFor(duration time.Duration, phase string, expected control.ShowState, source *encoder) {
	d.t.Helper()
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second) {
		d.requireState(phase, expected, source)
	}
}

// requireEvents compares the states of all events. A sequence that has two timestamps counts twice.
func (d *deployment) requireEvents(expected ...control.ShowState) {
	d.t.Helper()
	events := d.backend.listEvents()
	if !slices.EqualFunc(events, expected, func(event backendEvent, state control.ShowState) bool { return event.state == state }) {
		d.t.Fatalf("events = %v, expected %v", events, expected)
	}
}

func (d *deployment) requireOneTimestampPerSequence() {
	d.t.Helper()
	if err := d.checkOneTimestampPerSequence(); err != nil {
		d.t.Error(err)
	}
}

func (d *deployment) checkOneTimestampPerSequence() error {
	events := d.backend.listEvents()
	hasOneSequence := func(a, b backendEvent) bool { return a.sequence == b.sequence }
	if len(slices.CompactFunc(slices.Clone(events), hasOneSequence)) != len(events) {
		return fmt.Errorf("events = %v, expected one timestamp for each sequence", events)
	}
	return nil
}

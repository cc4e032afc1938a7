package cascade

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/state"
)

// This file has the encoders, the viewers and the backend of testShow in a deployment.

const (
	encoderFrameInterval = 200 * time.Millisecond
	encoderGOPFrameCount = 5
	// An encoder leaves a silent origin after encoderTimeout, and an origin closes a silent publisher after sessionTimeout.
	encoderTimeout = 3 * time.Second
	sessionTimeout = 30 * time.Second
	// endTimeout exceeds the time in which a show without a publisher ends, unless its region is unreachable.
	endTimeout = 100 * time.Second

	stateUnknown      = control.ShowStateUnknown
	stateNotStarted   = control.ShowStateNotStarted
	stateLive         = control.ShowStateLive
	stateReconnecting = control.ShowStateHostReconnecting
	stateEnded        = control.ShowStateEnded
)

// backend holds the events that gateways have sent, by their sequences.
type backend struct {
	mutex  sync.Mutex
	events map[uint64]backendEvent
}

type backendEvent state.Event

func (e backendEvent) getState() control.ShowState {
	states := []control.ShowState{stateLive, stateReconnecting, stateEnded}
	return states[slices.IndexFunc(states, func(s control.ShowState) bool { return state.FormatEventType(s) == e.Type })]
}

func (e backendEvent) String() string {
	return fmt.Sprintf("(%s %s %s %s)", time.UnixMilli(e.Time).UTC().Format("15:04:05.000"), e.Type, e.Subject, e.Reason)
}

// deliverEvent stands for a webhook.Sender whose backend always answers. Every test thus requires one content per sequence.
func (p *process) deliverEvent(ctx context.Context, event state.Event) error {
	p.endpoint.WaitWhilePaused(ctx)
	b := &p.deployment.backend
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if earlier, found := b.events[event.Sequence]; found && !reflect.DeepEqual(state.Event(earlier), event) {
		p.fleet.t.Errorf("sequence %d has the events %v and %v, expected one", event.Sequence, earlier, backendEvent(event))
	}
	if b.events == nil {
		b.events = map[uint64]backendEvent{}
	}
	b.events[event.Sequence] = backendEvent(event)
	return nil
}

// listEvents returns the events in the order of their sequences.
func (b *backend) listEvents() []backendEvent {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.SortedFunc(maps.Values(b.events), func(a, b backendEvent) int { return cmp.Compare(a.Sequence, b.Sequence) })
}

// getState returns the state and the reason of the highest sequence.
func (b *backend) getState() (_ control.ShowState, reason string) {
	if events := b.listEvents(); len(events) > 0 {
		return events[len(events)-1].getState(), events[len(events)-1].Reason
	}
	return stateNotStarted, ""
}

// encoder is a publisher that reconnects until it is stopped, replaced or ended. Each frame's data is its name.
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
	e.host.IsStandby, e.host.Identity.IssuedAt, e.host.Subject = isStandby, time.Now().Unix(), e.name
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

// runEncoder runs one at the first relay for duration.
func (d *deployment) runEncoder(duration time.Duration) {
	defer d.startEncoder(d.getRelay(0, 0), false).stop()
	time.Sleep(duration)
}

func isServing(p *process) bool {
	return isRelay(p) && p.ctx.Err() == nil && !p.isPaused() && !p.isMarkedIsolated.Load()
}

func (e *encoder) pickRelay() *process {
	previous := e.relay.Load()
	if isServing(previous) {
		return previous
	}
	relays := e.deployment.listProcesses(isServing)
	if len(relays) == 0 {
		return nil
	}
	return relays[max(0, slices.IndexFunc(relays, previous.sharesRegion))]
}

func (e *encoder) runConnection(relay *process) {
	e.host.OfferTime = relay.NewOfferTime()
	publication := relay.AddHost(testShow, e.host)
	e.host.PreviousID = e.host.ID()
	answerTime := time.Now()
	for index := 0; !e.isStopped.Load() && time.Since(answerTime) < encoderTimeout; index++ {
		if relay.ctx.Err() == nil && !relay.isPaused() {
			answerTime = time.Now()
			_, isRevoked := relay.findEnd(testShow, e.host.Identity.IssuedAt)
			if state := publication.State(); state.IsFinal() || isRevoked {
				e.isStopped.CompareAndSwap(false, isRevoked || state == origin.StateReplaced || state == origin.StateEnded)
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
			relay.endpoint.WaitWhilePaused(relay.ctx)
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

// withEncoder returns a test that first plays an encoder for 10 s at the first relay.
func withEncoder(test func(d *deployment, relay *process, first *encoder)) func(*deployment) {
	return func(d *deployment) {
		first := d.startEncoder(d.getRelay(0, 0), false)
		time.Sleep(10 * time.Second)
		test(d, d.getRelay(0, 0), first)
	}
}

// startViewers gives each relay without one a viewer.
func (d *deployment) startViewers() {
	for _, relay := range d.listProcesses(isRelay) {
		if relay.viewer.Load() == nil {
			relay.viewer.Store(relay.Acquire(testShow))
		}
	}
}

// requireViewers requires that each matching viewer has the expected state and plays source, which may be nil.
func (d *deployment) requireViewers(phase string, matches processFilter, expected control.ShowState, source *encoder) {
	d.t.Helper()
	for _, relay := range d.listProcesses(func(p *process) bool { return p.viewer.Load() != nil && matches(p) }) {
		viewer, playedName := relay.viewer.Load(), ""
		if frame := viewer.Stream.GetLatest(media.FirstVideoTrack); frame != nil && time.Since(frame.ArrivalTime) < time.Second {
			playedName = string(frame.Data)
		}
		if expectedName := cmp.Or(source, &encoder{}).name; viewer.ShowState() != expected || playedName != expectedName {
			d.t.Fatalf("%s: the viewer of %s is told %s and plays %q, expected %s and %q: %+v %v",
				phase, relay.member.Name, viewer.ShowState(), playedName, expected, expectedName, relay.ListShows(), d.backend.listEvents())
		}
	}
}

// requireBackend requires that the highest sequence has one of the expected states.
func (d *deployment) requireBackend(phase string, expected ...control.ShowState) {
	d.t.Helper()
	if actual, _ := d.backend.getState(); !slices.Contains(expected, actual) {
		d.t.Fatalf("%s, at %s: events = %v, expected that the last is %v", phase, formatClock(), d.backend.listEvents(), expected)
	}
}

func (d *deployment) requireEnd(expectedReason string) {
	d.t.Helper()
	if actual, reason := d.backend.getState(); actual != stateEnded || reason != expectedReason {
		d.t.Fatalf("at %s: events = %v, expected that the last is an end by %s", formatClock(), d.backend.listEvents(), expectedReason)
	}
}

func formatClock() string { return time.Now().UTC().Format("15:04:05.000") }

// requireState requires that the backend, all viewers and all gateways agree.
func (d *deployment) requireState(phase string, expected control.ShowState, source *encoder) {
	d.t.Helper()
	d.requireBackend(phase, expected)
	d.requireViewers(phase, isAny, expected, source)
	for name, actual := range d.fetchAudienceStates(isAny) {
		if actual != expected {
			d.t.Fatalf("%s: /audience of %s is %s, expected %s", phase, name, actual, expected)
		}
	}
}

// fetchAudienceStates asks all matching gateways at once.
func (d *deployment) fetchAudienceStates(matches processFilter) map[string]control.ShowState {
	answers := map[string]chan control.ShowState{}
	for _, gateway := range d.listProcesses(matchBoth(isGateway, matches)) {
		answer := make(chan control.ShowState, 1)
		answers[gateway.member.Name] = answer
		go func() { answer <- gateway.fetchAudienceState() }()
	}
	states := map[string]control.ShowState{}
	for name, answer := range answers {
		states[name] = <-answer
	}
	return states
}

// repeatFor calls check once a second for duration.
func repeatFor(duration time.Duration, check func()) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		nextTime := time.Now().Add(time.Second)
		check()
		time.Sleep(time.Until(nextTime))
	}
}

func (d *deployment) requireStateFor(duration time.Duration, phase string, expected control.ShowState, source *encoder) {
	repeatFor(duration, func() { d.requireState(phase, expected, source) })
}

func (d *deployment) requireBackendFor(duration time.Duration, phase string, expected control.ShowState) {
	repeatFor(duration, func() { d.requireBackend(phase, expected) })
}

// requireNoAbsence requires for duration that neither the backend nor a matching gateway or viewer takes the show for
// ended or not started.
func (d *deployment) requireNoAbsence(duration time.Duration, matches processFilter) {
	repeatFor(duration, func() {
		d.requireBackend("while the publisher may be sending", stateLive, stateReconnecting)
		states := d.fetchAudienceStates(matches)
		for _, relay := range d.listProcesses(func(p *process) bool { return p.viewer.Load() != nil && matches(p) }) {
			states[relay.member.Name] = relay.viewer.Load().ShowState()
		}
		for name, actual := range states {
			if actual == stateEnded || actual == stateNotStarted {
				d.t.Fatalf("state at %s = %s, while the publisher may be sending: %v", name, actual, d.backend.listEvents())
			}
		}
	})
}

func (d *deployment) requireEvents(expected ...control.ShowState) {
	d.t.Helper()
	events := d.backend.listEvents()
	if !slices.EqualFunc(events, expected, func(event backendEvent, state control.ShowState) bool { return event.getState() == state }) {
		d.t.Fatalf("at %s: events = %v, expected %v", formatClock(), events, expected)
	}
}

package relay

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/relay/native"
	"github.com/liverelay/liverelay/internal/store/storesim"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	testShow        = "show"
	maxViewerCount  = 3
	freezeThreshold = 200 * time.Millisecond
	firstPosition   = 600_000
	traceTimeFormat = "04:05.000"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// simulationFixture is what all seeds share.
type simulationFixture struct {
	t          *testing.T
	deployment *authtest.Deployment
	trust      *viewer.Trust
	tokens     []string
	links      []scenario.Link
	frameBytes []byte
	// usesPasses gives each viewer a pass, and adds passFaults to the random faults.
	usesPasses bool
}

func newSimulationFixture(t *testing.T) *simulationFixture {
	f := &simulationFixture{t: t, links: must(scenario.Load("../../scenarios/split-ownership.toml")).Links, frameBytes: make([]byte, 1<<17)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.frameBytes)
	cryptotest.SetGlobalRandom(t, 0)
	// Certificates and tokens contain the time, and the size of a signature depends on its input.
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(storesim.New(scenario.NewRandom(0, 0)).GetTime().Add(-24 * time.Hour)))
		f.deployment = authtest.New(t)
		for range maxViewerCount + 1 {
			f.tokens = append(f.tokens, f.deployment.SignToken(testShow, auth.RoleViewer))
		}
	})
	f.trust = must(viewer.NewTrust(f.deployment.Keyring.GetRootKeys()))
	return f
}

type simulationOptions struct {
	defect                                      defect
	capacity                                    int
	sessionLifetime, ticketLifetime             time.Duration
	frameInterval                               time.Duration
	gopFrameCount, keyframeSize, deltaFrameSize int
	// lowerRenditions follow the first video track.
	lowerRenditions []simulatedRendition
	// presentationDelay is the show's setting, and feedDelay the time from capture to each relay.
	presentationDelay, feedDelay time.Duration
}

// simulation is one region in virtual time: real relay shards, viewer engines and store cores. It uses
// the store's clock and event queue.
type simulation struct {
	*simulationFixture
	simulationOptions
	storesim.Simulated
	random     *rand.Rand
	audit      *audit
	violations map[error]error

	relays           []*simulatedRelay
	snapshot         *membership.Snapshot
	viewers          []*simulatedViewer
	dishonestClients []*dishonestClient

	// recentFrames starts at the latest keyframe.
	recentFrames []*media.Frame
	// The show has no host from the end of a generation until the first keyframe after offAirEnd.
	generation, endedGeneration media.Generation
	offAirEnd                   time.Time
	isFinishing                 bool
	faultEnd                    time.Time
	// lateDatagramEnd is when the last delayed datagram arrives. It extends no recovery limit.
	lateDatagramEnd time.Time
	badInputCount   uint16
}

// startSimulation seeds crypto/rand for the whole process, so simulations cannot run in parallel.
func (f *simulationFixture) startSimulation(random *rand.Rand, options simulationOptions) *simulation {
	cryptotest.SetGlobalRandom(f.t, random.Uint64())
	s := &simulation{simulationFixture: f, simulationOptions: options, Simulated: storesim.New(random), random: random, violations: map[error]error{}}
	s.audit = newAudit(s)
	s.writeTrace("options: %+v", options)
	var members []membership.Member
	for index := range storesim.ClientCount {
		s.addRelay()
		members = append(members, s.relays[index].member)
	}
	s.snapshot = membership.NewSnapshot(members, 1)
	for _, relay := range s.relays {
		relay.startProcess()
	}
	s.publishFrames(firstPosition)
	s.AdvanceTime(time.Second + s.drawMilliseconds(0, 2000))
	return s
}

func (s *simulation) getCaptureTime() int64 { return s.GetTime().Add(-s.feedDelay).UnixMicro() }

func (s *simulation) isKeyframe(position media.Position) bool {
	return int(position)%s.gopFrameCount == 0
}

func (s *simulation) getFrameData(position media.Position) []byte {
	if s.isKeyframe(position) {
		return s.frameBytes[position%4096:][:s.keyframeSize]
	}
	return s.frameBytes[position%4096:][:s.deltaFrameSize]
}

func (s *simulation) publishFrames(position media.Position) {
	if s.generation == s.endedGeneration && s.isKeyframe(position) && s.hasPassed(s.offAirEnd) {
		s.generation = media.Generation(position)
	}
	if s.generation != s.endedGeneration {
		s.publishFrame(position)
	}
	s.publishLowerRenditions(position)
	if !s.isFinishing {
		s.ScheduleEvent(s.frameInterval, func() { s.publishFrames(position + 1) })
	}
}

func (s *simulation) publishFrame(position media.Position) {
	frame := &media.Frame{
		Track: media.FirstVideoTrack, Keyframe: s.isKeyframe(position), Generation: s.generation, Position: position,
		CaptureTime: s.getCaptureTime(), ArrivalTime: s.GetTime(), Data: s.getFrameData(position),
	}
	if s.defect == defectAltersFrames {
		frame.Data = frame.Data[1:]
	}
	if frame.Keyframe {
		s.recentFrames = s.recentFrames[:0]
	}
	s.recentFrames = append(s.recentFrames, frame)
	for _, relay := range s.relays {
		relay.appendFrames(frame)
	}
}

// finishRun makes each viewer leave, with or without notice, and checks the history and the relays.
func (s *simulation) finishRun() {
	s.isFinishing = true
	for _, v := range s.viewers {
		v.engine.Leave(s.GetTime(), pickRandom(s.random, &v.outbox, new(outbox)))
		v.runStep()
	}
	if s.defect == defectKeepsFeed {
		s.relays[0].process.group.Cascade.Acquire(testShow)
	}
	s.AdvanceTime(max(0, s.lateDatagramEnd.Sub(s.GetTime())) + native.ConsentTimeout + 2*time.Second)
	for _, relay := range s.relays {
		relay.checkIdle()
	}
	s.audit.checkHistory()
}

// reportViolation keeps the first violation of each kind.
func (s *simulation) reportViolation(kind error, format string, arguments ...any) {
	if s.violations[kind] == nil {
		s.violations[kind] = fmt.Errorf("%s %w: %s", s.GetTime().Format(traceTimeFormat), kind, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) getError() error {
	return errors.Join(append(slices.Collect(maps.Values(s.violations)), s.Err())...)
}

func (s *simulation) writeTrace(format string, arguments ...any) {
	if *isTracing {
		_, _ = fmt.Fprintln(s.t.Output(), s.GetTime().Format(traceTimeFormat), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) hasPassed(end time.Time) bool { return !s.GetTime().Before(end) }

func (s *simulation) drawMilliseconds(low, high float64) time.Duration {
	return scenario.Range{low, high}.DrawMilliseconds(s.random)
}

// drawLink returns one of the scenario's links by its share.
func (s *simulation) drawLink() link.Parameters {
	index := 0
	for quantile := s.random.Float64(); index < len(s.links)-1 && quantile >= s.links[index].Share; index++ {
		quantile -= s.links[index].Share
	}
	return s.links[index].DrawParameters(s.random)
}

func pickRandom[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func pickLater(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// outbox collects the datagrams of one step, and reuses their buffers in the next.
type outbox []udpio.Datagram

func (o *outbox) AppendDatagram(path udpio.Path, size int) []byte {
	*o = slices.Grow(*o, 1)[:len(*o)+1]
	datagram := &(*o)[len(*o)-1]
	if datagram.Data == nil {
		datagram.Data = make([]byte, udpio.LargeDatagramSize)
	}
	datagram.Path, datagram.Data = path, datagram.Data[:size]
	return datagram.Data
}

// wakeTimer calls run at the earliest requested time.
type wakeTimer struct {
	simulation            *simulation
	run                   func()
	deadline, lastRunTime time.Time
	repeatCount           int
}

func (w *wakeTimer) requestRun(deadline time.Time) {
	if deadline.IsZero() || !w.deadline.IsZero() && !deadline.Before(w.deadline) {
		return
	}
	w.deadline = deadline
	w.simulation.ScheduleEvent(max(deadline.Sub(w.simulation.GetTime()), 0), func() {
		if !w.deadline.Equal(deadline) {
			return
		}
		if now := w.simulation.GetTime(); now.After(w.lastRunTime) {
			w.lastRunTime, w.repeatCount = now, 0
		} else if w.repeatCount++; w.repeatCount > 1000 {
			panic("busy loop: a deadline stays in the past")
		}
		w.deadline = time.Time{}
		w.run()
	})
}

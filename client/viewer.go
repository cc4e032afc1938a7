package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media/audio"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/playout"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// Viewer plays one show. Its methods are safe for concurrent use, and only Run blocks.
type Viewer struct {
	options Options
	// regionNames has the indexes of entries at the start.
	regionNames []string
	trust       *viewer.Trust
	lookupHost  func(ctx context.Context, network, host string) ([]netip.Addr, error)
	listen      func(udpio.Options) (datagramConn, error)
	goroutines  sync.WaitGroup
	socket      atomic.Pointer[socket]

	hasRun, isNetworkChanged, needsKeyframe atomic.Bool
	// Pause sets both. needsLeave stays set until the goroutine of Run has seen it.
	isPaused, needsLeave atomic.Bool
	maxBitrate           atomic.Int64
	resumeSignal         chan struct{}
	audio                audioReader
	// Prepare sets both. needsPreparation stays set until the goroutine of Run has seen it.
	awaitsPlay, needsPreparation atomic.Bool

	// follower is nil unless the Viewer belongs to the guests of another, or to a Publisher.
	follower   *follower
	guests     guestGroup
	leadership atomic.Pointer[leadership]
	link       linkUse

	mutex      sync.Mutex
	tasks      []func(now time.Time)
	statistics Statistics
	clock      serverClock

	// The goroutine of Run owns the remaining fields.
	entries entryTable
	// pass is nil unless Options.Pass is usable. passErr is the reason for ignoring one.
	pass    *control.PassDocument
	passErr error
	// engine is nil until the home region has an address or fallbackTime has come, and after a pause.
	engine       *viewer.Engine
	fallbackTime time.Time
	// isPreparing selects the kind of engine. hasPreparationEnded is set once the app has had its EventPrepareEnd.
	isPreparing, hasPreparationEnded bool
	// earlierStatistics holds the totals of the earlier engines.
	earlierStatistics Statistics
	// lookupTime is when to resolve the DNS names next, and zero while the connection works.
	lookupTime time.Time
	// token is the latest token.
	token        string
	tokenRefresh tokenRefresh
	// isStalled is set from an EventStall to its EventStallEnd, which a later engine may cause.
	isStalled bool
	// nextBootstrapTime is the earliest next call of RefreshBootstrap.
	nextBootstrapTime time.Time
	// showState is what OnShowStateChange last received.
	showState control.ShowState
	cues      cue.Reader
	cueFrames []cueFrame
	guestList guestList
}

// New validates options. It does no I/O.
func New(options Options) (*Viewer, error) {
	if err := ids.ValidateShowName(options.Show); err != nil {
		return nil, err
	}
	if err := cleanTokenOptions(&options.Token, &options.RefreshToken); err != nil {
		return nil, err
	}
	if err := options.validatePlayback(); err != nil {
		return nil, err
	}
	bootstrap, err := control.ParseBootstrap(options.Bootstrap)
	if err != nil {
		return nil, err
	}
	v := &Viewer{options: options, token: options.Token, lookupHost: lookUpHost, listen: listenUDP}
	v.configureGuests()
	names := listRegionNames(bootstrap.Regions)
	home := history.FindNearestRegion(names)
	if v.pass, v.passErr = options.parsePass(names); v.pass != nil {
		home = v.pass.Region
	}
	regions, err := orderRegions(bootstrap.Regions, cmp.Or(options.Region, home))
	if err != nil {
		return nil, err
	}
	v.regionNames = listRegionNames(regions)
	v.maxBitrate.Store(int64(options.MaxBitrate))
	v.resumeSignal = make(chan struct{}, 1)
	v.audio.renderer = audio.NewRenderer()
	v.audio.output.Store(&playout.AudioOutput{})
	if err := v.entries.addRegions(regions); err != nil {
		return nil, err
	}
	if v.trust, err = viewer.NewTrust(bootstrap.RootKeys); err != nil {
		return nil, err
	}
	return v, nil
}

// Run plays the show until ctx ends, then tells the relay and returns nil. It returns an error if the
// service ends or refuses the session. A show that is not live yet starts playing when its host arrives.
func (v *Viewer) Run(ctx context.Context) error {
	if v.hasRun.Swap(true) {
		return errAlreadyRun
	}
	defer v.goroutines.Wait()
	defer v.guests.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := v.replaceSocket(ctx); err != nil {
		return err
	}
	defer func() { _ = v.socket.Load().Close() }()
	defer context.AfterFunc(ctx, v.wakeLoop)()
	defer v.stopEngine(ctx)

	if v.passErr != nil {
		v.emitEvent(Event{Kind: EventPassIgnored, Reason: v.passErr.Error()})
	}
	v.lookupTime = time.Now()
	v.fallbackTime = v.lookupTime.Add(homeLookupDelay)
	for ctx.Err() == nil {
		if v.needsLeave.Swap(false) {
			v.waitForResume(ctx)
			continue
		}
		deadline, err := v.pollEngine(ctx)
		if err != nil {
			return err
		}
		if v.hasPreparationEnded && v.engine != nil {
			err = v.waitWithoutSocket(ctx)
		} else {
			err = v.readDatagrams(deadline)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// pollEngine applies what other goroutines have requested, sends what is due and returns the next deadline.
func (v *Viewer) pollEngine(ctx context.Context) (time.Time, error) {
	if v.isNetworkChanged.Swap(false) {
		if err := v.replaceSocket(ctx); err != nil {
			return time.Time{}, err
		}
		v.lookupTime = time.Now() // The new network may use DNS64.
		v.entries.supersedeLookups()
		history.SetNetwork(nil)
		v.tokenRefresh.cancelCall() // Its connection may be on the previous network.
	}
	now := time.Now()
	v.applyPreparation(ctx, now)
	v.startEngine(ctx, now) // The tasks that were posted during a pause need it.
	v.mutex.Lock()
	tasks := v.tasks
	v.tasks = nil
	v.mutex.Unlock()
	for _, task := range tasks {
		task(now)
	}
	if !v.lookupTime.IsZero() && !now.Before(v.lookupTime) {
		v.startLookups(ctx)
		v.lookupTime = now.Add(lookupInterval)
	}
	v.startEngine(ctx, now)
	if v.engine == nil {
		return transport.PickEarlier(v.lookupTime, v.fallbackTime), nil
	}
	v.steerEngine()
	if v.needsKeyframe.Swap(false) {
		v.engine.RequestKeyframe(v.engine.GetStatistics().Playout.VideoTrack)
	}
	socket := v.socket.Load()
	deadline := v.engine.Poll(now, socket)
	socket.Flush()
	v.publishStatistics(now)
	v.publishGuests(ctx, now)
	v.publishCues(now)
	v.publishShowState()
	v.publishStallEnd()
	deadline = transport.PickEarlier(deadline, v.pollTokenRefresh(ctx, now))
	err := v.checkEngine()
	return transport.PickEarlier(deadline, v.lookupTime), err
}

// startEngine does nothing if there is an engine, or the home region may still get an address in time.
func (v *Viewer) startEngine(ctx context.Context, now time.Time) {
	if v.engine != nil {
		return
	}
	regions := v.entries.listAddresses()
	addresses := slices.Concat(v.pass.ListAddresses(), regions[0])
	if len(addresses) == 0 && now.Before(v.fallbackTime) {
		return
	}
	if addresses = slices.Concat(addresses, slices.Concat(regions[1:]...)); len(addresses) > 0 {
		identifyNetwork(addresses[0])
	}
	var trustRefreshTimeout time.Duration
	if v.options.RefreshBootstrap != nil {
		trustRefreshTimeout = bootstrapRefreshTimeout
	}
	config := viewer.Config{
		Regions: regions, Trust: v.trust, Show: v.options.Show, Token: v.token, Seed: rand.Uint64(),
		CanRefreshToken: v.options.RefreshToken != nil, TrustRefreshTimeout: trustRefreshTimeout,
		RegionNames: v.regionNames, MeasuresRegions: v.options.Region == "" && v.pass == nil,
		Pass: v.pass, History: &history, IsPreparation: v.isPreparing,
		OnEvent: func(event viewer.Event) { v.handleEvent(ctx, event) },
	}
	v.configurePlayback(&config)
	v.configureFollower(&config)
	v.engine = viewer.New(now, config)
	v.hasPreparationEnded = false
	if link := v.socket.Load().link; link != 0 {
		v.engine.NotifyNetworkChange(now, link) // An engine starts on link 0.
	}
}

// NotifyNetworkChange moves the session to a new socket on the system's default network. Call it when
// the operating system reports a change. Without the call, recovery starts only after media stops.
func (v *Viewer) NotifyNetworkChange() {
	v.isNetworkChanged.Store(true)
	v.wakeLoop()
	v.guests.notifyNetworkChange()
}

// RequestKeyframe asks the host and the guests for a video keyframe, for example after a decoder reset. Some encoders
// ignore the request.
func (v *Viewer) RequestKeyframe() {
	v.needsKeyframe.Store(true)
	v.wakeLoop()
	v.guests.forEachViewer((*Viewer).RequestKeyframe)
}

// GetStatistics returns a snapshot.
func (v *Viewer) GetStatistics() Statistics {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.statistics
}

// postTask runs task on the goroutine of Run.
func (v *Viewer) postTask(task func(now time.Time)) {
	v.mutex.Lock()
	v.tasks = append(v.tasks, task)
	v.mutex.Unlock()
	v.wakeLoop()
}

func (v *Viewer) wakeLoop() {
	select {
	case v.resumeSignal <- struct{}{}:
	default:
	}
	if socket := v.socket.Load(); socket != nil {
		socket.Wake()
	}
}

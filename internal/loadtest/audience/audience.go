// Package audience runs a scenario's viewers on emulator workers: their arrivals, behaviour, churn and
// bad inputs. It records what each of them sent and received.
//
// A viewer belongs to one worker. The exported methods are safe on any other goroutine.
package audience

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/native/control"
	sdk "github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/support/hedge"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
)

// Options describes the audience and the service that it watches.
type Options struct {
	Scenario *scenario.Scenario
	Scale    scenario.Scale
	Seed     uint64
	// Client is one of the record.Client constants.
	Client string
	// UsesHTTP3 sends the viewers' HTTP requests over QUIC.
	UsesHTTP3 bool
	Workers   []*emulator.Worker
	ShowNames []string
	// ShowEnds has an entry per show, or none.
	ShowEnds []scenario.EndTimes
	// HasBackgroundViewers needs an SDK client, and calls of AllowBackground.
	HasBackgroundViewers bool
	// HostShare is nil for a run on one machine.
	HostShare *HostShare
	Service
}

// Service is what the audience knows about the system under test. Regions count from 1.
type Service struct {
	// Relays lists the relays that take viewers, by region. The first is the pinned relay. An
	// external server has regions without relays, and no Keyrings.
	Relays   [][]*Relay
	Keyrings []*auth.Keyring
	// SpareRelays start during the run, so no viewer has them as entries.
	SpareRelays []*Relay
	// TLSConfig authenticates the HTTPS endpoints.
	TLSConfig *tls.Config
	// GatewayURLs has, for each region, the HTTPS origin of one gateway per zone, the nearest first.
	GatewayURLs [][]string
	// SignAddressedToken returns a viewer token with the ip claim.
	SignAddressedToken func(show string, address netip.Addr) (string, error)
	SignViewerToken    func(show string) (string, error)
	GetWHEPURL         func(region int, show string) string
	GetBackboneRTT     func(region, otherRegion int) time.Duration
}

// Audience is all viewers of one run.
type Audience struct {
	Options
	// startTime is time 0, and endTime is duration_s later.
	startTime, endTime time.Time
	clock              record.SharedClock
	groups             []*group
	viewers            []*viewer
	population         population
	relaysByAddress    map[netip.AddrPort]*Relay
	trust              *sdk.Trust
	// passServers are those of the app's backend, by region. Their paths have only the backbone's delay.
	passServers [][]*hedge.Server[*passClient]
	// certificate is the DTLS certificate of all WHEP viewers.
	certificate *tls.Certificate
	// showViewerCounts is indexed by region, then by show.
	showViewerCounts [][]atomic.Int32
	badInputs        badInputs
	cellTable        cellTable
	isFeedUnaffected atomic.Pointer[FeedPredicate]

	tapCount, waitingCount, playingCount atomic.Int64
}

// group is the viewers of one worker.
type group struct {
	*Audience
	worker *emulator.Worker
	// planned is ordered by tap time. present holds those that have tapped and not left.
	planned, present []*viewer
	// request and response are reused for parsing.
	request  control.Request
	response control.Response
}

// New plans the arrivals and signs their tokens.
func New(options Options) (*Audience, error) {
	a := &Audience{Options: options, population: newPopulation(options.Scenario, options.Scale), relaysByAddress: map[netip.AddrPort]*Relay{}}
	for _, relay := range append(slices.Concat(options.Relays...), options.SpareRelays...) {
		a.relaysByAddress[relay.Address] = relay
	}
	for range options.Scale.RegionShares {
		a.showViewerCounts = append(a.showViewerCounts, make([]atomic.Int32, options.Scale.Shows))
	}
	for _, worker := range options.Workers {
		a.groups = append(a.groups, &group{Audience: a, worker: worker})
	}
	a.passServers = make([][]*hedge.Server[*passClient], len(options.GatewayURLs))
	for index, urls := range options.GatewayURLs {
		for _, url := range urls {
			a.passServers[index] = append(a.passServers[index], &hedge.Server[*passClient]{Target: &passClient{
				address: strings.TrimPrefix(url, "https://"), region: index + 1, tlsConfig: options.TLSConfig,
				slots: make(chan struct{}, backendConnectionCount),
			}})
		}
	}
	var err error
	if len(options.Keyrings) > 0 {
		if a.trust, err = sdk.NewTrust(options.Keyrings[0].GetRootKeys()); err != nil {
			return nil, err
		}
	}
	if a.certificate, err = peer.GenerateCertificate(); err != nil {
		return nil, err
	}
	return a, a.planViewers()
}

// Start schedules every viewer and bad input. The initial viewers tap in the warmUp before time 0.
func (a *Audience) Start(clock record.SharedClock, warmUp time.Duration) {
	a.clock, a.startTime, a.endTime = clock, clock.StartTime, clock.StartTime.Add(scenario.FromSeconds(a.Scenario.DurationS))
	a.spreadInitialTaps(warmUp)
	a.scheduleBadInputs()
	for _, g := range a.groups {
		g.worker.Post(func(now time.Time) {
			g.worker.Schedule(a.endTime, g.catchUpDevices)
			g.startDueViewers(now)
		})
	}
}

func (g *group) catchUpDevices(now time.Time) {
	for _, v := range slices.Clone(g.present) {
		v.device.CatchUp(now)
	}
}

// startDueViewers keeps only the next arrival in the timer wheel.
func (g *group) startDueViewers(now time.Time) {
	for ; len(g.planned) > 0; g.planned = g.planned[1:] {
		if tapTime := g.startTime.Add(g.planned[0].firstTapTime); tapTime.After(now) {
			g.worker.Schedule(tapTime, g.startDueViewers)
			return
		}
		g.planned[0].start(now)
	}
}

func (a *Audience) getOffset(moment time.Time) time.Duration { return moment.Sub(a.startTime) }

// convertLabelTime returns the capture time in a label that has just been read, as an offset on this machine's clock.
func (a *Audience) convertLabelTime(labelTime time.Time) time.Duration {
	if a.clock.ReadReference == nil {
		return a.getOffset(labelTime)
	}
	return a.getOffset(labelTime) - a.clock.GetSkew(time.Now())
}

// The purposes of the random streams.
const (
	streamArrivals uint64 = iota + 1
	streamViewer
	streamChurn
	streamBadInput
	streamCell
	streamPass
	streamLocality
	streamPreparation
	streamBackground
	streamPhone
)

func (a *Audience) newRandom(purpose uint64, index int) *rand.Rand {
	return scenario.NewRandom(a.Seed, purpose<<48|uint64(index))
}

// visitViewers calls visit for each present viewer, in the next tick of its worker.
func (a *Audience) visitViewers(visit func(now time.Time, v *viewer)) {
	for _, g := range a.groups {
		g.worker.Post(func(now time.Time) {
			for _, v := range slices.Clone(g.present) {
				v.runAction(now, func(now time.Time) { visit(now, v) })
			}
		})
	}
}

// Progress counts the taps so far, the taps that wait for a first frame, and those that have had one
// and not ended.
type Progress struct{ TapCount, WaitingCount, PlayingCount int64 }

// GetProgress returns the current counts.
func (a *Audience) GetProgress() Progress {
	return Progress{a.tapCount.Load(), a.waitingCount.Load(), a.playingCount.Load()}
}

// IsWatched reports whether show now has a viewer in region.
func (a *Audience) IsWatched(region, show int) bool {
	return a.showViewerCounts[region-1][show-1].Load() > 0
}

// WaitForOutcomes follows the scored time. Playing viewers keep their load on the system until every
// waiting tap has had its first frame or given up, and every bad input has ended.
func (a *Audience) WaitForOutcomes(ctx context.Context) {
	const pollInterval = 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, a.OutcomeTimeout())
	defer cancel()
	for (a.waitingCount.Load() > 0 || !a.badInputs.isFinished()) && ctx.Err() == nil {
		time.Sleep(pollInterval)
	}
}

// OutcomeTimeout returns the longest that WaitForOutcomes takes.
func (a *Audience) OutcomeTimeout() time.Duration {
	const minTimeout = 10 * time.Second
	return max(minTimeout, scenario.FromSeconds(a.Scenario.Audience.GiveUpS[1]))
}

// Finish adds the audience's records to run. The workers must have stopped.
func (a *Audience) Finish(run *record.Run) {
	for _, v := range a.viewers {
		if len(v.record.Taps) > 0 {
			v.endTap(a.startTime.Add(run.EndTime), record.EndOfRun)
			run.Viewers = append(run.Viewers, &v.record)
		}
	}
	a.finishBadInputs(run)
	a.finishCells(run)
}

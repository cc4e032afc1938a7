package audience

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	sdk "github.com/liverelay/liverelay/internal/native/viewer"
)

// caseRetryInterval is the delay before a case that found no suitable viewer tries the next worker.
const caseRetryInterval = 50 * time.Millisecond

// badCase is one case of a bad_input entry. One worker at a time owns it.
type badCase struct {
	*scenario.BadInput
	number int
	random *rand.Rand
	// onApproval, if set, is called when a relay approves a request of the case.
	onApproval func(now time.Time, approved *exchange)
	// result is nil until the case has run.
	result *record.BadInput
}

// badInputs is what the workers share about the cases.
type badInputs struct {
	cases []*badCase
	kinds map[string]bool

	mutex sync.Mutex
	// waiting holds the cases that wait for a viewer's next request or resume.
	waiting      []*badCase
	spentTickets []spentTicket
	// begunCount cases have begun, and all of them end by finishTime.
	begunCount int
	finishTime time.Time
}

func (b *badInputs) isFinished() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.begunCount == len(b.cases) && time.Now().After(b.finishTime)
}

func (a *Audience) scheduleBadInputs() {
	if a.Client == record.ClientWHEP || !a.hasPinnedRelay() {
		return
	}
	inputs := &a.badInputs
	inputs.kinds = map[string]bool{}
	for index := range a.Scenario.BadInputs {
		entry := &a.Scenario.BadInputs[index]
		inputs.kinds[entry.Kind] = true
		a.scheduleEntry(entry)
		if entry.Kind == scenario.SpentTicket {
			a.scheduleEntry(&scenario.BadInput{Kind: kindTicketSetup, WindowS: entry.SpentInS, Count: (entry.Count + 1) / 2})
		}
	}
}

// scheduleEntry spreads the entry's cases evenly over its window.
func (a *Audience) scheduleEntry(entry *scenario.BadInput) {
	for number := range entry.Count {
		current := &badCase{BadInput: entry, number: number, random: a.newRandom(streamBadInput, len(a.badInputs.cases))}
		seconds := entry.WindowS[0] + (entry.WindowS[1]-entry.WindowS[0])*(float64(number)+current.random.Float64())/float64(entry.Count)
		a.scheduleCase(current, a.startTime.Add(scenario.FromSeconds(seconds)), (*group).startCase)
		a.badInputs.cases = append(a.badInputs.cases, current)
	}
}

// scheduleCase calls run on a random worker at deadline, and on others until it returns true.
func (a *Audience) scheduleCase(current *badCase, deadline time.Time, run func(*group, time.Time, *badCase) bool) {
	g := a.groups[current.random.IntN(len(a.groups))]
	g.worker.Post(func(time.Time) {
		g.worker.Schedule(deadline, func(now time.Time) {
			if !run(g, now, current) {
				a.scheduleCase(current, now.Add(caseRetryInterval), run)
			}
		})
	})
}

func (g *group) startCase(now time.Time, current *badCase) bool {
	switch current.Kind {
	case scenario.DuplicateRequest, scenario.LateOldEpochMedia:
		g.waitForTraffic(now, current)
		return true
	case scenario.SpentTicket:
		return g.reuseSpentTicket(now, current)
	}
	owner := g.pickOwner(now, current.random)
	if owner == nil {
		return false
	}
	switch current.Kind {
	case scenario.ConcurrentRedeem:
		owner.redeemConcurrently(now, current, g.pickRelays(1, max(current.Relays, 2), current.random))
	case kindTicketSetup:
		current.onApproval = owner.addSpentTicket
		owner.redeemConcurrently(now, current, g.pickRelays(1, 1, current.random))
	case scenario.OtherRegionTicket:
		if len(g.Relays) > 1 {
			otherRegion := 2 + current.random.IntN(len(g.Relays)-1)
			owner.redeemConcurrently(now, current, append(g.pickRelays(1, 1, current.random), g.pickRelays(otherRegion, 1, current.random)...))
		}
	case scenario.ConcurrentFullHandshake:
		owner.joinConcurrently(now, current, g.pickRelays(1, max(current.Relays, 2), current.random))
	case scenario.BadPass:
		owner.sendBadPass(now, current)
	case scenario.ReplayedPass:
		return owner.replayPass(now, current)
	default:
		owner.sendInvalidRequest(now, current)
	}
	return true
}

// findViewer tries the present viewers from a random one on, and returns nil if none matches.
func (g *group) findViewer(random *rand.Rand, matches func(*viewer) bool) *viewer {
	start := random.IntN(len(g.present) + 1)
	for offset := range g.present {
		if v := g.present[(start+offset)%len(g.present)]; matches(v) {
			return v
		}
	}
	return nil
}

// pickOwner returns a viewer of region 1 that has tickets to spare and plays undisturbed, or nil.
func (g *group) pickOwner(now time.Time, random *rand.Rand) *sdkPlayer {
	const quietTime, reservedTicketCount = time.Second, 4
	owner := g.findViewer(random, func(v *viewer) bool {
		if v.relay == nil || v.relay.Region != 1 || now.Before(v.churn.busyUntil.Add(quietTime)) || now.Before(v.ownerBusyUntil) ||
			v.getOffset(now) < v.tap.Attempts[len(v.tap.Attempts)-1].LastSendTime+quietTime {
			return false
		}
		engine := v.player.(*sdkPlayer).engine
		ticket, hasTicket := engine.PeekTicket()
		_, isConnected := engine.ExportSession()
		return isConnected && hasTicket && ticket.Epoch+reservedTicketCount <= v.log.Tickets[len(v.log.Tickets)-1].LastEpoch
	})
	if owner == nil {
		return nil
	}
	owner.ownerBusyUntil = now.Add(senderLifetime)
	return owner.player.(*sdkPlayer)
}

// pickRelays returns up to count random relays of a region, those that viewers can reach first.
func (a *Audience) pickRelays(region, count int, random *rand.Rand) []*Relay {
	relays := slices.Clone(a.Relays[region-1])
	random.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	slices.SortStableFunc(relays, func(x, y *Relay) int { return int(x.UplinkBlockCount.Load() - y.UplinkBlockCount.Load()) })
	return relays[:min(count, len(relays))]
}

func (a *Audience) beginCase(now time.Time, current *badCase, viewerID int, ticket sdk.Ticket) {
	current.result = &record.BadInput{Kind: current.Kind, Time: a.getOffset(now), ViewerID: viewerID, Session: ticket.Session, Epoch: ticket.Epoch}
	inputs := &a.badInputs
	inputs.mutex.Lock()
	defer inputs.mutex.Unlock()
	inputs.begunCount++
	if finishTime := now.Add(scenario.FromMilliseconds(current.DelayMs[1]) + senderLifetime); finishTime.After(inputs.finishTime) {
		inputs.finishTime = finishTime
	}
}

func (a *Audience) finishBadInputs(run *record.Run) {
	if a.Client == record.ClientWHEP && len(a.Scenario.BadInputs) > 0 {
		run.Unemulated = append(run.Unemulated, "bad_input, which needs SDK viewers")
		return
	}
	if !a.hasPinnedRelay() {
		return
	}
	runCounts := map[*scenario.BadInput]int{}
	for _, current := range a.badInputs.cases {
		if current.result != nil {
			run.BadInputs = append(run.BadInputs, *current.result)
			runCounts[current.BadInput]++
		}
	}
	for index := range a.Scenario.BadInputs {
		if entry := &a.Scenario.BadInputs[index]; runCounts[entry] < entry.Count {
			run.Unemulated = append(run.Unemulated, fmt.Sprintf("bad_input[%d]: only %d of %d cases of %s found the viewer, ticket or region that they need",
				index+1, runCounts[entry], entry.Count, entry.Kind))
		}
	}
}

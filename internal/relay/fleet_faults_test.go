package relay

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
)

// fleetFault schedules a cause of overload that lasts from start to end, both counted from now, and describes it.
type fleetFault func(f *fleet, relays []*fleetRelay, start, end time.Duration) string

var fleetFaults = []fleetFault{
	(*fleet).scheduleQuota, (*fleet).scheduleStolenTime, (*fleet).schedulePauses,
	(*fleet).scheduleCrash, (*fleet).scheduleSurge,
}

// scheduleRandomFaults schedules 1 to 3 faults, which may overlap, and returns the time until the last one ends.
func (f *fleet) scheduleRandomFaults() (duration time.Duration, descriptions []string) {
	for range 1 + f.random.IntN(3) {
		start := f.drawDuration(0, 5*time.Second)
		end := start + f.drawDuration(time.Second, 12*time.Second)
		relays := f.drawTargets()
		var indexes []int
		for _, relay := range relays {
			indexes = append(indexes, relay.index)
		}
		description := pickRandom(f.random, fleetFaults...)(f, relays, start, end)
		descriptions = append(descriptions,
			fmt.Sprintf("%s at relays %v from %v to %v", description, indexes, f.Elapsed()+start, f.Elapsed()+end))
		duration = max(duration, end)
	}
	return duration, descriptions
}

// drawTargets returns one relay, the two roots of a show in the second region, or a whole region.
func (f *fleet) drawTargets() []*fleetRelay {
	region, hash := pickRandom(f.random, f.regions[:]...), rendezvous.HashShow(pickRandom(f.random, f.shows...).name)
	ranked := slices.SortedFunc(slices.Values(f.regions[1].servingRelays), func(a, b *fleetRelay) int {
		return cmp.Compare(hash.Score(b.member.ID), hash.Score(a.member.ID))
	})
	wholeRegion := slices.DeleteFunc(slices.Clone(f.relays), func(r *fleetRelay) bool { return r.region != region })
	return pickRandom(f.random, []*fleetRelay{pickRandom(f.random, f.relays...)}, ranked[:2], wholeRegion)
}

// drawCPULimit returns 30% to 120% of the cores that an average serving relay uses.
func (f *fleet) drawCPULimit() float64 { return f.drawFloat(0.3, 1.2) * f.measureUsedCores() }

func (f *fleet) measureUsedCores() (mean float64) {
	relays := slices.Concat(f.regions[0].servingRelays, f.regions[1].servingRelays)
	for _, relay := range relays {
		mean += relay.usage.usedCores / float64(len(relays))
	}
	return mean
}

// scheduleLimit sets *limit to cores from start to end. Of two overlapping limits, the later one applies.
func (f *fleet) scheduleLimit(limit *float64, cores float64, start, end time.Duration) {
	f.ScheduleEvent(start, func() { *limit = cores })
	f.ScheduleEvent(end, func() {
		if *limit == cores {
			*limit = 1
		}
	})
}

func (f *fleet) scheduleQuota(relays []*fleetRelay, start, end time.Duration) string {
	cores := f.drawCPULimit()
	for _, relay := range relays {
		f.scheduleLimit(&relay.cpu.quota, cores, start, end)
	}
	return fmt.Sprintf("quota of %.2f cores", cores)
}

func (f *fleet) scheduleStolenTime(relays []*fleetRelay, start, end time.Duration) string {
	cores := f.drawCPULimit()
	for _, relay := range relays {
		f.scheduleLimit(&relay.cpu.speed, cores, start, end)
	}
	return fmt.Sprintf("CPU speed of %.2f", cores)
}

func (f *fleet) schedulePauses(relays []*fleetRelay, start, end time.Duration) string {
	pause := f.drawDuration(50*time.Millisecond, pickRandom(f.random, 600*time.Millisecond, 3*time.Second))
	period := scaleDuration(pause, f.drawFloat(1.1, 5)).Truncate(fleetTick)
	for _, relay := range relays {
		for pauseStart := start + f.drawDuration(0, pause/2); pauseStart < end; pauseStart += period {
			f.schedulePause(relay, pauseStart, min(pauseStart+pause, end))
		}
	}
	return fmt.Sprintf("pause of %v every %v", pause, period)
}

func (f *fleet) schedulePause(relay *fleetRelay, start, end time.Duration) {
	pauseEnd := f.Now().Add(end)
	f.ScheduleEvent(start, func() {
		if process := relay.process; process != nil {
			process.endpoint.pauseEnd.Store(max(process.endpoint.pauseEnd.Load(), pauseEnd.UnixNano()))
		}
	})
}

// scheduleCrash spares the origin, because no host reconnects.
func (f *fleet) scheduleCrash(relays []*fleetRelay, start, end time.Duration) string {
	f.ScheduleEvent(start, func() {
		for _, relay := range relays {
			if relay != f.origin && relay.process != nil {
				relay.killProcess()
				f.ScheduleEvent(end-start, relay.startProcess)
			}
		}
	})
	return "crash"
}

// scheduleSurge adds viewers to the region of relays. They leave at end.
func (f *fleet) scheduleSurge(relays []*fleetRelay, start, end time.Duration) string {
	region := relays[0].region
	viewerCount := int(f.drawFloat(0.3, 2) * float64(len(region.audience)))
	arrivalDuration := f.drawDuration(200*time.Millisecond, min(end-start, 4*time.Second))
	for range viewerCount {
		tapTime := start + f.drawDuration(0, arrivalDuration)
		f.ScheduleEvent(tapTime, func() { f.ScheduleEvent(end-tapTime, f.addViewer(region).leave) })
	}
	return fmt.Sprintf("surge of %d viewers in %v in the region", viewerCount, arrivalDuration)
}

// Package linkshare divides one downlink between a show and its guests: all sound first, then the host's picture, then the
// guests' pictures. It does no I/O. Bitrates are in bits per second. journal/guest-playback.md has the measurements.
package linkshare

import (
	"cmp"
	"time"
)

const (
	// usableShare of the link leaves room for keyframes and repairs.
	usableShare = 0.9
	// hostShare exceeds it, because the host's sender keeps a margin of its own.
	hostShare = 0.95
	// A sender's estimate rises without evidence on an idle link, so the capacity follows it by at most this share a second.
	maxCapacityGrowth = 0.08
	// minAudioBitrate is reserved for a session's sound, with its headers, even before that flows.
	minAudioBitrate = 80_000
	// A guest's picture is first assumed to need firstNeed. If no rendition fits its cap for trialDuration, it needs
	// needGrowth times that cap. This is forgotten after needLifetime.
	firstNeed     = 300_000
	needGrowth    = 1.5
	trialDuration = 1500 * time.Millisecond
	needLifetime  = 30 * time.Second
	// videoTimeout without a frame means that a session has no picture.
	videoTimeout = 1200 * time.Millisecond
	// A picture that flows keeps its turn down to keepShare of its need.
	keepShare = 0.75
	// A picture starts only below maxStartQueueDelay. It starts startInterval after the previous one, unless the link has room
	// for ampleFactor times its need.
	maxStartQueueDelay = 60 * time.Millisecond
	startInterval      = time.Second
	ampleFactor        = 6
	// hostStartDuration lets the host's first frames measure the link.
	hostStartDuration = 400 * time.Millisecond
	// A queue of maxQueueDelay that no frame escapes lowers the guests' pictures to backoffFactor of their bitrate, at most
	// once per backoffInterval. The limit doubles per recoveryInterval without a queue.
	maxQueueDelay    = 150 * time.Millisecond
	backoffFactor    = 0.5
	backoffInterval  = time.Second
	recoveryInterval = 10 * time.Second
	// defaultCapacity applies until a sender has stated its estimate.
	defaultCapacity = 2_000_000
)

// Usage describes one session.
type Usage struct {
	Name string
	// NeedsVideo is false if the app shows no picture of a guest.
	NeedsVideo bool
	// Capacity is the estimate of the session's sender for the whole link, or 0.
	Capacity int

	// Age is the time since the first frame, or 0.
	Age                        time.Duration
	AudioBitrate, VideoBitrate int
	HasVideo                   bool
	// QueueDelay is how long even the fastest recent frame has waited.
	QueueDelay time.Duration
}

// demand is what an Allocator has learned about a guest's picture.
type demand struct {
	need   int
	hasCap bool
	// raiseTime is when need last rose. trialTime is since when the guest has had a cap and no picture, or zero.
	raiseTime, trialTime time.Time
}

// Allocator chooses the caps. Its zero value is ready to use.
type Allocator struct {
	demands map[string]demand
	// limit, unless it is 0, bounds the guests' pictures since the link was full. It last changed at limitTime.
	limit     int
	limitTime time.Time
	// startTime is when the latest picture got its cap.
	startTime time.Time
	// capacity is 0 until a sender has stated its estimate. It applies at capacityTime.
	capacity     int
	capacityTime time.Time
}

// PickLowerCap returns the lower of two caps, where 0 is none.
func PickLowerCap(first, second int) int { return min(cmp.Or(first, second), cmp.Or(second, first)) }

// Allocate returns the cap of the host's rendition, or 0 without guests, and each guest's strict cap, where 0 is sound only.
// Earlier guests rank higher. host is nil if only guests play.
func (a *Allocator) Allocate(now time.Time, host *Usage, guests []Usage) (hostCap int, caps []int) {
	if len(guests) == 0 {
		*a = Allocator{}
		return 0, nil
	}
	var capacity, soundBitrate, pictureBitrate int
	// A queue on this link delays all sessions, and one on a guest's uplink only that guest's.
	queueDelay := time.Duration(-1)
	for _, guest := range guests {
		capacity, pictureBitrate = max(capacity, guest.Capacity), pictureBitrate+guest.VideoBitrate
		soundBitrate += max(guest.AudioBitrate, minAudioBitrate)
		if guest.Age > 0 && (queueDelay < 0 || guest.QueueDelay < queueDelay) {
			queueDelay = guest.QueueDelay
		}
	}
	if host != nil {
		capacity, soundBitrate, queueDelay = cmp.Or(host.Capacity, capacity), soundBitrate+host.AudioBitrate, min(queueDelay, host.QueueDelay)
	}
	linkBitrate := float64(cmp.Or(a.updateCapacity(now, capacity), defaultCapacity))
	budget := int(usableShare*linkBitrate) - soundBitrate
	if host != nil {
		hostCap, budget = max(int(hostShare*linkBitrate)-soundBitrate, 1), budget-host.VideoBitrate
		if host.Age < hostStartDuration {
			budget = 0
		}
	}
	a.updateLimit(now, queueDelay, pictureBitrate, budget)
	if a.limit > 0 {
		budget = min(budget, a.limit)
	}
	return hostCap, a.divideBudget(now, guests, budget, queueDelay <= maxStartQueueDelay)
}

// ForgetLink follows a change of network.
func (a *Allocator) ForgetLink() { a.capacity, a.limit = 0, 0 }

func (a *Allocator) updateCapacity(now time.Time, estimate int) int {
	growth := 1 + maxCapacityGrowth*min(now.Sub(a.capacityTime), time.Second).Seconds()
	a.capacity, a.capacityTime = PickLowerCap(estimate, int(float64(a.capacity)*growth)), now
	return a.capacity
}

func (a *Allocator) updateLimit(now time.Time, queueDelay time.Duration, pictureBitrate, budget int) {
	switch elapsed := now.Sub(a.limitTime); {
	case queueDelay > maxQueueDelay && pictureBitrate > 0 && elapsed >= backoffInterval:
		a.limit, a.limitTime = max(int(backoffFactor*float64(PickLowerCap(a.limit, pictureBitrate))), firstNeed/2), now
	case a.limit > 0 && elapsed >= recoveryInterval:
		if a.limit, a.limitTime = 2*a.limit, now; a.limit > 2*budget {
			a.limit = 0
		}
	}
}

// divideBudget gives a picture to each guest in turn whose need still fits, and divides the rest equally among those.
func (a *Allocator) divideBudget(now time.Time, guests []Usage, budget int, allowsStart bool) (caps []int) {
	caps = make([]int, len(guests))
	demands, pictureCount := make(map[string]demand, len(guests)), 0
	for index, guest := range guests {
		d := a.demands[guest.Name]
		if d.need == 0 || !guest.HasVideo && now.Sub(d.raiseTime) > needLifetime {
			d.need, d.raiseTime = firstNeed, now
		}
		switch {
		case d.hasCap:
			d.hasCap = int(keepShare*float64(d.need)) <= budget
		case guest.NeedsVideo && allowsStart && d.need <= budget && (now.Sub(a.startTime) >= startInterval || ampleFactor*d.need <= budget):
			d.hasCap, a.startTime = true, now
		}
		if d.hasCap {
			caps[index], budget, pictureCount = d.need, budget-d.need, pictureCount+1
		}
		demands[guest.Name] = d
	}
	for index, guest := range guests {
		if caps[index] > 0 {
			caps[index] += budget / pictureCount
		}
		demands[guest.Name] = demands[guest.Name].recordCap(now, guest, caps[index])
	}
	a.demands = demands
	return caps
}

func (d demand) recordCap(now time.Time, guest Usage, maxBitrate int) demand {
	switch {
	case maxBitrate == 0 || guest.HasVideo || guest.Age == 0:
		d.trialTime = time.Time{}
	case d.trialTime.IsZero():
		d.trialTime = now
	case now.Sub(d.trialTime) >= trialDuration:
		d = demand{need: int(needGrowth * float64(maxBitrate)), raiseTime: now}
	}
	return d
}

package origin

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
)

// cueLease is a publication's right to write the cues that the backend can delete. The relay's ticks renew it, so it
// expires in a pause of the process, before any queued frame is read. It returns once the registry has answered, or
// has stayed silent for registryReturnSpread. Publication.mutex guards it.
type cueLease struct {
	cues   []cue.Cue
	expiry time.Time
	// isWithholding is true while the Writer lacks the cues from the first keyed one on.
	isWithholding bool
}

func (p *Publication) setCues(cues []cue.Cue) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cueLease.cues = cues
	p.applyCues()
}

func (p *Publication) renewCueLease(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cueLease.expiry = now.Add(minPause)
}

// updateCueLease follows each tick.
func (p *Publication) updateCueLease(now time.Time) {
	relay := p.source.relay // Only the owner of the Source changes expiry.
	if now.Before(p.cueLease.expiry) || !relay.pauses.mayLackDecisions(now, relay.Registry.MeasureSilence(now)) {
		p.renewCueLease(now)
	}
}

// enforceCueLease requires mutex.
func (p *Publication) enforceCueLease(now time.Time) {
	if hasExpired := !now.Before(p.cueLease.expiry); hasExpired != p.cueLease.isWithholding {
		p.cueLease.isWithholding = hasExpired
		p.applyCues()
	}
}

// applyCues requires mutex. It keeps the cues' order.
func (p *Publication) applyCues() {
	cues := p.cueLease.cues
	if index := slices.IndexFunc(cues, func(c cue.Cue) bool { return c.Key != "" }); index >= 0 && p.cueLease.isWithholding {
		cues = cues[:index]
	}
	p.cues.SetCues(cues)
}

package origin

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
)

// initialExchangeCount is how often a new source asks for cues. The later exchanges find a cue that was posted
// before the directory had the new record. From then on, StoreCues reaches this origin.
const initialExchangeCount = 3

// AddCues stores list, and returns the show's entry.
func (d *Directory) AddCues(now time.Time, list CueList) ExchangeResponse {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	entry := d.getOrCreateEntry(list.Show)
	entry.cues = cue.Merge(now, entry.cues, list.Cues)
	return ExchangeResponse{entry.record.MakeAnnouncement(now), entry.cues}
}

// AddCues passes cues to the hosts on this relay.
func (s *Source) AddCues(now time.Time, cues []cue.Cue) {
	for _, publication := range s.publications {
		publication.addCues(now, cues)
	}
}

func (p *Publication) addCues(now time.Time, cues []cue.Cue) []cue.Cue {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.cues.AddCues(now, cues)
}

// SynchronizeCues fetches the cues of earlier origins, and copies this origin's to replicas that are new or have
// restarted. It returns when ctx ends or the state is final.
func (p *Publication) SynchronizeCues(ctx context.Context, directory DirectoryClient, show string) {
	remainingCount := initialExchangeCount
	for state := p.State(); !state.IsFinal(); state = p.State() {
		if state == StateWaiting {
			remainingCount = initialExchangeCount
		}
		if cues := p.addCues(time.Now(), nil); len(cues) > 0 || remainingCount > 0 {
			if entry, err := directory.exchangeCues(ctx, CueList{show, cues}); err == nil {
				p.addCues(time.Now(), entry.Cues)
				remainingCount--
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(RefreshInterval):
		}
	}
}

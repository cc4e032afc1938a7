package origin

import "github.com/liverelay/liverelay/internal/media/cue"

// AddCues passes cues to the hosts on this relay.
func (s *Source) AddCues(cues []cue.Cue) {
	for _, publication := range s.publications {
		publication.AddCues(cues)
	}
}

// AddCues writes the unknown ones among cues into the host's next picture.
func (p *Publication) AddCues(cues []cue.Cue) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cues.AddCues(p.source.relay.GetRegionTime(), cues)
}

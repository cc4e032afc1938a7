package state

import "github.com/liverelay/liverelay/internal/shows"

// patchRetention counts from the later of a setting's change and the last publisher's exit.
const patchRetention = 7 * 24 * hour

// patch holds the backend's settings of a show. Each has a time, because an end may arrive after the next show's settings.
type patch struct {
	Values     shows.SettingsPatch `cbor:"1,keyasint"`
	DelayTime  int64               `cbor:"2,keyasint,omitzero"`
	RecordTime int64               `cbor:"3,keyasint,omitzero"`
}

// getTime returns that of the latest setting, or 0 if there is none.
func (p *patch) getTime() int64 { return max(p.DelayTime, p.RecordTime) }

func (p *patch) merge(now int64, values *shows.SettingsPatch) {
	if values.PresentationDelayMillis != nil {
		p.Values.PresentationDelayMillis, p.DelayTime = values.PresentationDelayMillis, now
	}
	if values.Record != nil {
		p.Values.Record, p.RecordTime = values.Record, now
	}
}

// removeUntil removes the settings that were made at or before limit.
func (p *patch) removeUntil(limit int64) {
	if p.DelayTime <= limit {
		p.Values.PresentationDelayMillis, p.DelayTime = nil, 0
	}
	if p.RecordTime <= limit {
		p.Values.Record, p.RecordTime = nil, 0
	}
}

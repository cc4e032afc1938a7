// Package shows holds the values that describe a show on every node.
package shows

import (
	"fmt"
	"time"
)

// The limits of a presentation delay that is not 0.
const (
	MinPresentationDelayMillis = 300
	MaxPresentationDelayMillis = 2000
)

// Settings are the options of one show. The zero value is the default.
type Settings struct {
	// PresentationDelayMillis is the time from a frame's capture until every viewer presents it. With 0, each viewer
	// chooses its own delay.
	PresentationDelayMillis int  `json:"presentation_delay_ms"`
	Record                  bool `json:"record"`
}

// GetPresentationDelay returns PresentationDelayMillis as a duration.
func (s Settings) GetPresentationDelay() time.Duration {
	return time.Duration(s.PresentationDelayMillis) * time.Millisecond
}

// SettingsPatch changes the settings whose fields are not nil.
type SettingsPatch struct {
	PresentationDelayMillis *int  `json:"presentation_delay_ms,omitempty"`
	Record                  *bool `json:"record,omitempty"`
}

// Validate returns an error that names the first value outside its limits.
func (p SettingsPatch) Validate() error {
	delay := p.PresentationDelayMillis
	if delay != nil && *delay != 0 && (*delay < MinPresentationDelayMillis || *delay > MaxPresentationDelayMillis) {
		return fmt.Errorf("presentation_delay_ms is %d, expected 0 or %d to %d",
			*delay, MinPresentationDelayMillis, MaxPresentationDelayMillis)
	}
	return nil
}

// Apply returns settings with the patch's values.
func (p SettingsPatch) Apply(settings Settings) Settings {
	if p.PresentationDelayMillis != nil {
		settings.PresentationDelayMillis = *p.PresentationDelayMillis
	}
	if p.Record != nil {
		settings.Record = *p.Record
	}
	return settings
}

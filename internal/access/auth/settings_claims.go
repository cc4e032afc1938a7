package auth

import (
	"encoding/json"
	"fmt"

	"github.com/liverelay/liverelay/internal/shows"
)

// settingsClaims are read only in a publisher's token, so a viewer's may use these names for anything.
type settingsClaims struct {
	PresentationDelayMillis json.RawMessage `json:"presentation_delay_ms,omitempty"`
	Record                  json.RawMessage `json:"record,omitempty"`
}

func (c *jwtClaims) parseSettings() (shows.Settings, error) {
	var patch shows.SettingsPatch
	if c.Role != RolePublisher {
		return shows.Settings{}, nil
	}
	if c.PresentationDelayMillis != nil && json.Unmarshal(c.PresentationDelayMillis, &patch.PresentationDelayMillis) != nil {
		return shows.Settings{}, fmt.Errorf("%w: claim presentation_delay_ms is %.40s, expected an integer",
			ErrTokenInvalid, c.PresentationDelayMillis)
	}
	if c.Record != nil && json.Unmarshal(c.Record, &patch.Record) != nil {
		return shows.Settings{}, fmt.Errorf("%w: claim record is %.40s, expected true or false", ErrTokenInvalid, c.Record)
	}
	if err := patch.Validate(); err != nil {
		return shows.Settings{}, fmt.Errorf("%w: claim %w", ErrTokenInvalid, err)
	}
	return patch.Apply(shows.Settings{}), nil
}

package cascade

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// absentRegistry leaves publishers to the relay's own rule, as the loss of all voters does.
type absentRegistry struct{}

var errNoRegistry = errors.New("the relay has no registry")

func (absentRegistry) Report(succession.Report)                     {}
func (absentRegistry) SetDecisionHandler(func(succession.Decision)) {}
func (absentRegistry) GetTime() time.Time                           { return time.Now() }
func (absentRegistry) MeasureSilence(time.Time) time.Duration       { return math.MaxInt64 }

func (absentRegistry) FetchBackendInput(context.Context, string) (succession.Decision, error) {
	return succession.Decision{}, errNoRegistry
}

func (absentRegistry) FetchStates(context.Context, []string) ([]control.ShowState, error) {
	return nil, errNoRegistry
}

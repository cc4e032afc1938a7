package registrytest

import (
	"context"
	"errors"
	"math"
	"runtime"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// UnreachableClient is a registry client that has lost all voters, and says so at once.
type UnreachableClient struct{}

// WaitUntilActive returns publication once the answer of an UnreachableClient has made it its show's source. No time has
// to pass for that.
func WaitUntilActive(publication *origin.Publication) *origin.Publication {
	for publication.State() != origin.StateActive {
		runtime.Gosched()
	}
	return publication
}

var errNoVoter = errors.New("no voter is reachable")

func (UnreachableClient) Report(succession.Report)                     {}
func (UnreachableClient) SetDecisionHandler(func(succession.Decision)) {}
func (UnreachableClient) GetTime() time.Time                           { return time.Now() }
func (UnreachableClient) MeasureSilence(time.Time) time.Duration       { return math.MaxInt64 }

func (UnreachableClient) FetchBackendInput(context.Context, string) (succession.Decision, error) {
	return succession.Decision{}, errNoVoter
}

func (UnreachableClient) FetchStates(context.Context, []string) ([]control.ShowState, error) {
	return nil, errNoVoter
}

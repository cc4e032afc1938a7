package admin

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	audiencePath = "/v1/admin/audience"
	// countTimeout leaves a round trip of 350 ms between regions within allRegionsTimeout.
	countTimeout = 500 * time.Millisecond
)

type regionAudience struct {
	ViewerCount int `json:"viewer_count"`
	// IsComplete is false if a relay or a region did not answer.
	IsComplete bool `json:"is_complete"`
	// Unreachable names the relays that did not answer, or a region's peers if none did.
	Unreachable []nodeFailure `json:"unreachable,omitempty"`
}

// IsProvisional makes rpc.CallHedged prefer a peer that is not cut off.
func (a regionAudience) IsProvisional() bool { return partialResult{a.Unreachable}.IsProvisional() }

type audience struct {
	regionAudience
	State   string                    `json:"state"`
	Regions map[string]regionAudience `json:"regions"`
}

func (r *Region) getAudience(request *http.Request) (any, error) {
	show, err := parseShowName(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), allRegionsTimeout)
	defer cancel()
	states := make(chan control.ShowState, 1)
	go func() {
		// After an error the state is "unknown", and the counts are still valid.
		state, _ := r.FetchShowState(ctx, show)
		states <- state
	}()
	total := audience{regionAudience: regionAudience{IsComplete: true}, Regions: map[string]regionAudience{}}
	for _, result := range callAllRegions(ctx, r, audiencePath, show, r.countViewers) {
		if result.err != nil {
			peers := strings.Join(r.PeerRegions[result.name], ", ")
			result.response.Unreachable = []nodeFailure{{Node: peers, Message: result.err.Error()}}
		}
		total.Regions[result.name] = result.response
		total.Unreachable = append(total.Unreachable, result.response.Unreachable...)
		total.ViewerCount += result.response.ViewerCount
		total.IsComplete = total.IsComplete && result.response.IsComplete
	}
	total.State = (<-states).String()
	return total, nil
}

func (r *Region) countViewers(ctx context.Context, show string) (regionAudience, error) {
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	feeds, partial := r.fetchFeeds(ctx, show)
	result := regionAudience{IsComplete: len(partial.Unreachable) == 0, Unreachable: partial.Unreachable}
	for _, feed := range feeds[show] {
		result.ViewerCount += feed.ViewerCount
	}
	return result, nil
}

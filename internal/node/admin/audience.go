package admin

import (
	"context"
	"net/http"
)

const audiencePath = "/v1/admin/audience"

type regionAudience struct {
	ViewerCount int `json:"viewer_count"`
	// IsComplete is false if a relay or a region did not answer.
	IsComplete bool `json:"is_complete"`
}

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
	// After an error the state is "unknown", and the counts are still valid.
	state, _ := r.FetchShowState(request.Context(), show)
	total := audience{regionAudience{IsComplete: true}, state.String(), map[string]regionAudience{}}
	for _, result := range callAllRegions(request.Context(), r, audiencePath, show, r.countViewers) {
		total.Regions[result.name] = result.response
		total.ViewerCount += result.response.ViewerCount
		total.IsComplete = total.IsComplete && result.response.IsComplete
	}
	return total, nil
}

func (r *Region) countViewers(ctx context.Context, show string) (regionAudience, error) {
	feeds, partial := r.fetchFeeds(ctx, show)
	result := regionAudience{IsComplete: len(partial.Unreachable) == 0}
	for _, feed := range feeds[show] {
		result.ViewerCount += feed.ViewerCount
	}
	return result, nil
}

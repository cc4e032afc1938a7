package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
)

const (
	cuesPath          = "/v1/admin/cues"
	defaultCueSeconds = 10 * 60
	maxCueSeconds     = 12 * 60 * 60
)

type cueRequest struct {
	ID         string          `json:"id"`
	Data       json.RawMessage `json:"data"`
	TTLSeconds int64           `json:"ttl_seconds"`
}

// createCue stores the cue in every region, because the host may return in any. Only this region and the origin's
// have to answer.
func (r *Region) createCue(request *http.Request) (any, error) {
	ctx := request.Context()
	show, err := parseShowName(request)
	if err != nil {
		return nil, err
	}
	added, err := parseCue(request, r.GetTime())
	if err != nil {
		return nil, err
	}
	entry, err := r.Directory.FetchEntry(ctx, show)
	if err != nil {
		return nil, err
	}
	list := origin.CueList{Show: show, Cues: cue.Append(entry.Cues, added)}
	for _, result := range callAllRegions(ctx, r, cuesPath, list, r.storeCues) {
		if result.err != nil && (result.name == r.Name || result.name == entry.Record.Origin.Region) {
			return nil, fmt.Errorf("region %q did not confirm the cue: %w", result.name, result.err)
		}
	}
	return nil, nil
}

func parseCue(request *http.Request, now time.Time) (cue.Cue, error) {
	body := cueRequest{TTLSeconds: defaultCueSeconds}
	if err := decodeBody(request, &body); err != nil {
		return cue.Cue{}, err
	}
	if body.TTLSeconds < 1 || body.TTLSeconds > maxCueSeconds {
		return cue.Cue{}, rpc.NewError(
			http.StatusBadRequest, "ttl_seconds is %d, expected 1 to %d", body.TTLSeconds, maxCueSeconds)
	}
	parsed, err := cue.New(now, body.ID, body.Data, time.Duration(body.TTLSeconds)*time.Second)
	if err != nil {
		return cue.Cue{}, rpc.NewError(http.StatusBadRequest, "%v", err)
	}
	return parsed, nil
}

func (r *Region) storeCues(ctx context.Context, list origin.CueList) (struct{}, error) {
	return struct{}{}, r.Directory.StoreCues(ctx, list)
}

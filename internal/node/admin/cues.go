package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"regexp"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
)

const (
	defaultCueSeconds = 10 * 60
	maxCueSeconds     = int64(cue.MaxLifetime / time.Second)
)

// cueKeyPattern excludes "." and "..", which no URL's path can hold.
var cueKeyPattern = regexp.MustCompile(`^\w[\w.:-]{0,63}$`)

type cueRequest struct {
	ID         string          `json:"id"`
	Key        *string         `json:"key"`
	Data       json.RawMessage `json:"data"`
	TTLSeconds int64           `json:"ttl_seconds"`
}

// cueReceipt is the answer for a stored change that the show's origin has not confirmed.
type cueReceipt struct {
	UnconfirmedRegions []regionFailure `json:"unconfirmed_regions"`
}

type regionFailure struct {
	Region  string `json:"region"`
	Message string `json:"message"`
}

func (r *Region) createCue(ctx context.Context, show string, request *http.Request) (any, error) {
	body := cueRequest{TTLSeconds: defaultCueSeconds}
	if err := decodeBody(request, &body); err != nil {
		return nil, err
	}
	if body.TTLSeconds < 1 || body.TTLSeconds > maxCueSeconds {
		return nil, rpc.NewError(http.StatusBadRequest, "ttl_seconds is %d, expected 1 to %d", body.TTLSeconds, maxCueSeconds)
	}
	added, err := cue.New(time.Now(), body.ID, body.Data, time.Duration(body.TTLSeconds)*time.Second) // The registry dates it.
	if err != nil {
		return nil, rpc.NewError(http.StatusBadRequest, "%v", err)
	}
	if body.Key != nil {
		if err := validateCueKey(*body.Key); err != nil {
			return nil, err
		}
		added.Key = *body.Key
	}
	return makeCueReceipt(r.Registry.PostCue(ctx, show, added))
}

func (r *Region) deleteCue(ctx context.Context, show string, request *http.Request) (any, error) {
	key := request.PathValue("key")
	if err := validateCueKey(key); err != nil {
		return nil, err
	}
	return makeCueReceipt(r.Registry.DeleteCue(ctx, show, key))
}

func validateCueKey(key string) error {
	if !cueKeyPattern.MatchString(key) {
		return rpc.NewError(http.StatusBadRequest,
			"key is %.80q, expected 1 to 64 letters, digits or '_', and after the first also '.', ':' or '-'", key)
	}
	return nil
}

func makeCueReceipt(unconfirmedRegion string, err error) (any, error) {
	if unconfirmedRegion == "" {
		return nil, err
	}
	return acceptedResult{cueReceipt{[]regionFailure{{unconfirmedRegion, "the show's origin has not confirmed the change"}}}}, err
}

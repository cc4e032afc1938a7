package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/playout"
)

const (
	cuesPath          = "/v1/admin/cues"
	defaultCueSeconds = 10 * 60
	maxCueSeconds     = int64(cue.MaxLifetime / time.Second)
	// cuePlayoutTime is the longest time from a cue's post until a viewer with the default delay has fired it: the
	// post itself, the host's next frame, and that delay.
	cuePlayoutTime = allRegionsTimeout + 850*time.Millisecond + playout.DefaultTargetDelay
	// endRepetitionTime is how long after the end of a show another end counts as its repetition.
	endRepetitionTime = 2 * cuePlayoutTime
)

type cueRequest struct {
	ID         string          `json:"id"`
	Data       json.RawMessage `json:"data"`
	TTLSeconds int64           `json:"ttl_seconds"`
}

// cueReceipt is the answer for a stored cue that some regions have not confirmed.
type cueReceipt struct {
	UnconfirmedRegions []regionFailure `json:"unconfirmed_regions"`
}

type regionFailure struct {
	Region  string `json:"region"`
	Message string `json:"message"`
}

// createCue stores the cue in this region, from where it reaches every origin by itself. The calls to all regions
// make that immediate, and prove that none has accepted another content for the ID.
func (r *Region) createCue(request *http.Request) (any, error) {
	// A post that stopped between its reservation and its write would leave its ID reserved.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), allRegionsTimeout)
	defer cancel()
	show, err := parseShowName(request)
	if err != nil {
		return nil, err
	}
	now, err := r.readRegionTime(ctx)
	if err != nil {
		return nil, err
	}
	added, err := parseCue(request, now)
	if err != nil {
		return nil, err
	}
	cues, err := r.ShowLog.PostCue(ctx, show, added, r.listPeerReservers()...)
	if showlog.IsRefusal(err) {
		return nil, err
	}
	if err != nil {
		return nil, markOutcomeUnknown(err)
	}
	var receipt cueReceipt
	for _, result := range callAllRegions(ctx, r, cuesPath, origin.CueList{Show: show, Cues: cues}, r.sendCues) {
		if result.err != nil {
			failure := regionFailure{result.name, result.err.Error()}
			receipt.UnconfirmedRegions = append(receipt.UnconfirmedRegions, failure)
		}
	}
	if len(receipt.UnconfirmedRegions) > 0 {
		return acceptedResult{receipt}, nil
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

func (r *Region) sendCues(ctx context.Context, list origin.CueList) (struct{}, error) {
	list.IsStored = true
	return struct{}{}, r.Directory.SendCues(ctx, list)
}

// storeCues serves another region's createCue. The last cue of list is the new one.
func (r *Region) storeCues(ctx context.Context, list origin.CueList) (struct{}, error) {
	if len(list.Cues) == 0 {
		return struct{}{}, nil
	}
	if err := r.ShowLog.CopyCue(ctx, list.Show, list.Cues[len(list.Cues)-1]); err != nil {
		return struct{}{}, err
	}
	return r.sendCues(ctx, list)
}

// waitForCuePlayout returns once the viewers of show have fired its latest cue, after at most cuePlayoutTime.
// The repetition of an end does not wait, because the show has no viewers left.
func (r *Region) waitForCuePlayout(ctx context.Context, show string) {
	fetchContext, cancel := context.WithTimeout(ctx, allRegionsTimeout)
	defer cancel()
	if cues := r.ShowLog.FetchCues(fetchContext, show); len(cues) > 0 && !r.isRepeatedEnd(fetchContext, show) {
		time.Sleep(cuePlayoutTime - max(0, r.GetTime().Sub(time.UnixMilli(cues[len(cues)-1].PostTime))))
	}
}

// isRepeatedEnd reports whether show has just been ended, and is known to have had no host since.
func (r *Region) isRepeatedEnd(ctx context.Context, show string) bool {
	if r.GetTime().Sub(r.FindShowEndTime(show)).Abs() > endRepetitionTime {
		return false
	}
	state, _ := r.FetchShowState(ctx, show) // After an error the state is unknown.
	return state == control.ShowStateEnded || state == control.ShowStateNotStarted
}

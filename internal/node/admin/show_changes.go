package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"
	"unicode"

	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/playout"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

const (
	// registryTimeout lets a backend's call finish within a second without a majority of the voters.
	registryTimeout = 850 * time.Millisecond
	// cuePlayoutTime is the longest time from a cue's post until a viewer with the default delay has fired it: the
	// post itself, the publisher's next frame, and that delay.
	cuePlayoutTime = registryTimeout + 850*time.Millisecond + playout.DefaultTargetDelay
	// endRepetitionTime is how long after the end of a show another end counts as its repetition.
	endRepetitionTime = 2 * cuePlayoutTime
	maxEndReasonSize  = 200
)

// Registry is the part of *registry.Client that the admin API uses.
type Registry interface {
	PostCue(ctx context.Context, show string, added cue.Cue) (unconfirmedRegion string, err error)
	DeleteCue(ctx context.Context, show, key string) (unconfirmedRegion string, err error)
	PatchSettings(ctx context.Context, show string, patch shows.SettingsPatch) (state.ShowInfo, error)
	EndShow(ctx context.Context, show string, end succession.End) error
	FetchShow(ctx context.Context, show string) (state.ShowInfo, error)
	ListShows(ctx context.Context, after string, limit int) ([]state.ShowInfo, error)
	GetTime() time.Time
	MeasureSilence(now time.Time) time.Duration
}

// changeShow returns the endpoint of a change in the registry. The change continues if the caller disconnects.
func changeShow(change func(ctx context.Context, show string, request *http.Request) (any, error)) func(*http.Request) (any, error) {
	return func(request *http.Request) (any, error) {
		show, err := parseShowName(request)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), registryTimeout)
		defer cancel()
		result, err := change(ctx, show, request)
		if refusal, _ := errors.AsType[*rpc.Error](err); err != nil && (refusal == nil || refusal.Status >= http.StatusInternalServerError) {
			return nil, markOutcomeUnknown(err)
		}
		return result, err
	}
}

func (r *Region) patchSettings(ctx context.Context, show string, request *http.Request) (any, error) {
	var patch shows.SettingsPatch
	if err := decodeBody(request, &patch); err != nil {
		return nil, err
	}
	if err := patch.Validate(); err != nil {
		return nil, rpc.NewError(http.StatusBadRequest, "%v", err)
	}
	if patch == (shows.SettingsPatch{}) {
		return nil, rpc.NewError(http.StatusBadRequest, "expected presentation_delay_ms, record or both")
	}
	info, err := r.Registry.PatchSettings(ctx, show, patch)
	return info.Settings, err
}

// endShow succeeds once the revocation is stored. If the registry does not answer, the voters pass the end on later.
func (r *Region) endShow(request *http.Request) (any, error) {
	show, err := parseShowName(request)
	if err != nil {
		return nil, err
	}
	var object map[string]any // An unknown field must not keep a show on air.
	if err := decodeBody(request, &object); err != nil && !errors.Is(err, errEmptyBody) {
		return nil, err
	}
	reason, isText := object["reason"].(string)
	if !isText && object["reason"] != nil || len(reason) > maxEndReasonSize || strings.ContainsFunc(reason, unicode.IsControl) {
		return nil, rpc.NewError(http.StatusBadRequest,
			"reason is %.80q, expected a string with one line of at most %d bytes", fmt.Sprint(object["reason"]), maxEndReasonSize)
	}
	ctx := context.WithoutCancel(request.Context()) // The caller's timeout may be shorter than the wait.
	time.Sleep(r.computeCueWait(ctx, show))
	return nil, r.storeEnd(ctx, show, reason)
}

func (r *Region) storeEnd(ctx context.Context, show, reason string) error {
	now, err := r.readRegionTime(ctx)
	if err != nil {
		return err
	}
	entry := revocation.NewEndEntry(show, reason, now)
	if err := r.storeRevocation(ctx, entry); err != nil {
		return err
	}
	if r.Registry.MeasureSilence(time.Now()) < cuePlayoutTime {
		ctx, cancel := context.WithTimeout(ctx, registryTimeout)
		defer cancel()
		_ = r.Registry.EndShow(ctx, show, entry.GetEnd()) // It only makes the next query show the end.
	}
	return nil
}

// computeCueWait returns how long the viewers of show need to fire its latest cue. Without the registry, that cue is
// taken to be from just before its silence. The repetition of an end does not wait, because no viewer is left.
func (r *Region) computeCueWait(ctx context.Context, show string) time.Duration {
	silenceTime := time.Now().Add(-r.Registry.MeasureSilence(time.Now()))
	ctx, cancel := context.WithTimeout(ctx, min(registryTimeout, cuePlayoutTime-time.Since(silenceTime)))
	defer cancel()
	info, err := r.Registry.FetchShow(ctx, show)
	if err != nil {
		return cuePlayoutTime - time.Since(silenceTime)
	}
	end, _ := r.FindShowEnd(show)
	if r.GetTime().Sub(time.UnixMicro(end.Time)).Abs() <= endRepetitionTime &&
		(info.State == control.ShowStateEnded || info.State == control.ShowStateNotStarted) {
		return 0
	}
	extraDelay := max(0, info.Settings.GetPresentationDelay()-playout.DefaultTargetDelay)
	return cuePlayoutTime + extraDelay - max(0, r.Registry.GetTime().Sub(time.UnixMilli(info.LatestCueTime)))
}

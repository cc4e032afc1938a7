package registry

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

const (
	retryAfter = time.Second
	// maxEventSize is that of a posted event's Data.
	maxEventSize = 4096
)

// sendRequest waits for a leader and its reply until ctx ends. Each error is an *rpc.Error with the backend's status.
// After 503 the outcome is unknown, but the request takes effect before any that starts after ctx's deadline.
func (c *Client) sendRequest(ctx context.Context, sent request) (reply, error) {
	replies := make(chan reply, 1)
	pending := &call{request: sent, finish: func(answer reply) { replies <- answer }}
	pending.deadline, _ = ctx.Deadline()
	c.mutex.Lock()
	if c.window.admitCall(len(c.calls)) || !c.isConnected && len(c.calls) < maxCallCount {
		c.queueRequest(pending)
	} else {
		replies <- reply{Refusal: &state.Refusal{
			Status: http.StatusTooManyRequests, Message: "the registry is overloaded: this node's earlier calls still wait for it",
		}}
	}
	c.mutex.Unlock()
	c.wake.raise()
	select {
	case answer := <-replies:
		if answer.Refusal == nil {
			return answer, nil
		}
		err := &rpc.Error{Status: answer.Refusal.Status, Message: answer.Refusal.Message}
		if err.Status != http.StatusConflict {
			err.RetryAfter = retryAfter
		}
		return reply{}, err
	case <-ctx.Done():
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if delete(c.calls, pending.ID); pending.isSent {
			c.window.recordResult(pending.ID, errors.Is(ctx.Err(), context.DeadlineExceeded))
		}
		for len(c.output.Requests) > 0 && c.calls[c.output.Requests[0].ID] == nil {
			c.output.Requests = c.output.Requests[1:]
		}
		return reply{}, &rpc.Error{
			Status: http.StatusServiceUnavailable, Message: "no majority of the voters in shows.voters has answered", RetryAfter: retryAfter,
		}
	}
}

func (c *Client) proposeCommand(ctx context.Context, command state.Command) (reply, error) {
	return c.sendRequest(ctx, request{Command: state.Encode(command)})
}

// PostCue stores added, which replaces the show's cue of the same key, and dates it with the registry's time.
// unconfirmedRegion is empty if the show's origin has the cue, or there is none.
func (c *Client) PostCue(ctx context.Context, show string, added cue.Cue) (unconfirmedRegion string, err error) {
	answer, err := c.proposeCommand(ctx, state.Command{Show: show, PostCue: &added})
	return answer.UnconfirmedRegion, err
}

// DeleteCue removes the show's cue with key, if there is one. Its result is that of PostCue.
func (c *Client) DeleteCue(ctx context.Context, show, key string) (unconfirmedRegion string, err error) {
	answer, err := c.proposeCommand(ctx, state.Command{Show: show, DeleteCue: key})
	return answer.UnconfirmedRegion, err
}

// PatchSettings changes the backend's settings of a show, which need not have started.
func (c *Client) PatchSettings(ctx context.Context, show string, patch shows.SettingsPatch) (state.ShowInfo, error) {
	return getOnlyShow(c.proposeCommand(ctx, state.Command{Show: show, Patch: &patch, PatchTime: c.options.GetRegionTime().UnixMicro()}))
}

// EndShow closes the publishers that end covers. It may be repeated, and may come long after end.Time.
func (c *Client) EndShow(ctx context.Context, show string, end succession.End) error {
	_, err := c.proposeCommand(ctx, state.Command{Show: show, End: &end})
	return err
}

// PostEvent adds event to the outbox, unless one with its ID has been posted.
func (c *Client) PostEvent(ctx context.Context, event state.Event) error {
	if event.ID == "" || len(event.Data) > maxEventSize {
		return rpc.NewError(http.StatusBadRequest, "event has the ID %q and %d bytes of data, expected an ID and at most %d",
			event.ID, len(event.Data), maxEventSize)
	}
	_, err := c.proposeCommand(ctx, state.Command{PostEvent: &event})
	return err
}

// ImportShows adds a part of an earlier release's show log. It may be repeated.
func (c *Client) ImportShows(ctx context.Context, imported []state.ImportedShow) error {
	_, err := c.proposeCommand(ctx, state.Command{Import: imported})
	return err
}

// FetchShow returns a state that a majority has confirmed.
func (c *Client) FetchShow(ctx context.Context, show string) (state.ShowInfo, error) {
	return getOnlyShow(c.sendRequest(ctx, request{Show: show}))
}

func getOnlyShow(answer reply, err error) (state.ShowInfo, error) {
	if len(answer.Shows) == 0 {
		return state.ShowInfo{}, err
	}
	return answer.Shows[0], nil
}

// ListShows returns the shows whose names follow after, in order, confirmed by a majority. limit is from 1 to MaxPageSize,
// and a shorter page is the last.
func (c *Client) ListShows(ctx context.Context, after string, limit int) ([]state.ShowInfo, error) {
	answer, err := c.sendRequest(ctx, request{Show: after, Limit: max(1, limit)})
	return answer.Shows, err
}

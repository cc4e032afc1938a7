package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// handleCueRequest answers a publisher's long poll for its show's cues.
func (e *endpoint) handleCueRequest(writer http.ResponseWriter, request *http.Request) error {
	relay, reference, err := e.findSession(request)
	if err != nil {
		return err
	}
	return ServeCues(writer, request, func(ctx context.Context, firstIndex int) (signaling.CueList, error) {
		call := signaling.CueRequest{SessionReference: reference, FirstIndex: firstIndex}
		list, err := rpc.Call[signaling.CueRequest, signaling.CueList](ctx, e.RPCClient, relay.NodeAddress, signaling.WaitForCuesPath, call)
		if err != nil && !isClientError(err) {
			err = errRelaySilent
		}
		return list, err
	})
}

// ServeCues answers a long poll with the result of waitForCues, whose context ends a little after signaling.MaxCueWait.
func ServeCues(
	writer http.ResponseWriter, request *http.Request, waitForCues func(ctx context.Context, firstIndex int) (signaling.CueList, error),
) error {
	after := cmp.Or(request.URL.Query().Get("after"), "0")
	firstIndex, err := strconv.ParseUint(after, 10, 31)
	if err != nil {
		return fmt.Errorf("after is %.40q, expected 0 or the next of the previous response", after)
	}
	ctx, cancel := context.WithTimeout(request.Context(), signaling.MaxCueWait+relayTimeout)
	defer cancel()
	list, err := waitForCues(ctx, int(firstIndex))
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(writer).Encode(list) // The client has gone.
	return nil
}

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
	after := cmp.Or(request.URL.Query().Get("after"), "0")
	firstIndex, err := strconv.ParseUint(after, 10, 31)
	if err != nil {
		return fmt.Errorf("after is %.40q, expected 0 or the next of the previous response", after)
	}
	ctx, cancel := context.WithTimeout(request.Context(), signaling.MaxCueWait+relayTimeout)
	defer cancel()
	call := signaling.CueRequest{SessionReference: reference, FirstIndex: int(firstIndex)}
	list, err := rpc.Call[signaling.CueRequest, signaling.CueList](ctx, e.RPCClient, relay.NodeAddress, signaling.WaitForCuesPath, call)
	if isClientError(err) {
		return err
	}
	if err != nil {
		return errRelaySilent
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(writer).Encode(list) // The client has gone.
	return nil
}

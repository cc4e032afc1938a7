package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

type showStateResponse struct {
	State  string        `json:"state"`
	Guests []shows.Guest `json:"guests,omitempty"`
}

// stateLookup returns one result to all its callers.
type stateLookup func() (control.ShowState, error)

// handleStateRequest tells a browser that gets no media why.
func (g *gateway) handleStateRequest(writer http.ResponseWriter, request *http.Request) error {
	if _, err := g.authorizeViewer(request); err != nil {
		return err
	}
	return g.writeShowState(writer, request.PathValue("show"))
}

// handleSessionStateRequest does the same for the viewer of an open session, whose token may have expired.
func (e *endpoint) handleSessionStateRequest(writer http.ResponseWriter, request *http.Request) error {
	relay, reference, err := e.findSession(request)
	if err != nil {
		return err
	}
	// An empty report changes nothing, and makes the relay check the session and its token.
	call := signaling.ReportRequest{SessionReference: reference}
	_, err = callSessionRelay[struct{}](request.Context(), e.gateway, relay, signaling.ReportPlaybackPath, call)
	if err != nil {
		return err
	}
	return e.writeShowState(writer, reference.Show)
}

// writeShowState shares one lookup a second among all viewers of show.
func (g *gateway) writeShowState(writer http.ResponseWriter, show string) error {
	now := time.Now()
	key := fmt.Sprint(show, "/", now.Unix())
	fetchState := sync.OnceValues(func() (control.ShowState, error) {
		return g.FetchShowState(context.Background(), show)
	})
	g.stateLookups.Add(now, key, fetchState, now.Add(time.Second))
	if shared := g.stateLookups.Lookup(key); shared != nil {
		fetchState = shared
	}
	state, err := fetchState()
	if err != nil {
		return newUnavailableError("no voter of the registry answers")
	}
	writer.Header().Set("Cache-Control", "no-store")
	rpc.WriteJSON(writer, http.StatusOK, showStateResponse{state.String(), g.ListGuests(show)})
	return nil
}

package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
)

// stateLookup returns one result to all its callers.
type stateLookup func() (control.ShowState, error)

// handleStateRequest tells a browser that gets no media why. All viewers of a show share one lookup a second.
func (g *gateway) handleStateRequest(writer http.ResponseWriter, request *http.Request) error {
	show := request.PathValue("show")
	if _, err := g.authorizeViewer(request); err != nil {
		return err
	}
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
		return newUnavailableError("the relays that know the show's state do not answer")
	}
	writer.Header().Set("Cache-Control", "no-store")
	rpc.WriteJSON(writer, http.StatusOK, map[string]string{"state": state.String()})
	return nil
}

package admin

import (
	"context"
	"net/http"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/ids"
)

// removeGuest also revokes the tokens of a guest that has not connected, unless its name is known as another show's.
func (r *Region) removeGuest(request *http.Request) (any, error) {
	parent, err := parseShowName(request)
	if err != nil {
		return nil, err
	}
	guest := request.PathValue("guest")
	if err := ids.ValidateShowName(guest); err != nil {
		return nil, rpc.NewError(http.StatusBadRequest, "guest: %v", err)
	}
	if entry := r.Routes.Find(guest); guest == parent || entry.Generation != 0 && entry.Parent != parent {
		return nil, rpc.NewError(http.StatusNotFound, "%q is no guest of show %q; POST /v1/shows/%s/end would end it", guest, parent, guest)
	}
	return nil, r.storeEnd(context.WithoutCancel(request.Context()), guest, "")
}

// isGuest reports whether the latest publisher of show has had a parent. Lists have it under that.
func (r *Region) isGuest(show string) bool { return r.Routes.Find(show).Parent != "" }

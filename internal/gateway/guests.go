package gateway

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
)

// maxRouteWaiterCount keeps requests for shows without a route from taking the slots of other offers.
const maxRouteWaiterCount = maxPendingOffers / 8

// PlaybackVerifier verifies the tokens with which HTTP clients play a show, which may be a guest.
type PlaybackVerifier struct {
	Tokens *auth.TokenVerifier
	Routes *route.Table

	waiterCount atomic.Int32
}

// VerifyToken returns errors with an HTTP status. A token for another show waits briefly for a route that makes show its guest.
func (v *PlaybackVerifier) VerifyToken(token, show string, now time.Time) (auth.VerifiedToken, error) {
	var routeErr error
	verified, err := v.Tokens.VerifyPlayback(token, show, now, func(parent string) bool {
		entry := v.Routes.Find(show)
		if entry.IsLive(time.Now()) {
			return entry.Parent == parent
		}
		defer v.waiterCount.Add(-1)
		if v.waiterCount.Add(1) > maxRouteWaiterCount {
			routeErr = newUnavailableError("the show has no route yet")
			return false
		}
		if entry = v.Routes.WaitUntilLive(show); !entry.IsLive(time.Now()) {
			routeErr = errGuestLeft
		}
		return entry.Parent == parent
	})
	if routeErr == nil || err != nil && isClientError(routeErr) {
		return verified, ConvertTokenError(err)
	}
	return auth.VerifiedToken{}, routeErr
}

var errGuestLeft = rpc.NewError(http.StatusGone, "%s", control.StatusGuestLeft)

// verifyViewer verifies the token with which the request plays its show.
func (g *gateway) verifyViewer(request *http.Request) (auth.VerifiedToken, error) {
	token, err := GetBearerToken(request)
	if err != nil {
		return auth.VerifiedToken{}, err
	}
	return g.playback.VerifyToken(token, request.PathValue("show"), g.GetWallTime())
}

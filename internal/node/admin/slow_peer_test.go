package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// slowPeerTransport answers at once for the peer "cut-off", and after its duration for any other.
type slowPeerTransport time.Duration

func (delay slowPeerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	peer := &Region{GetMembers: func() []membership.Member { return nil }, ListDepartures: func() []membership.Departure { return nil }}
	if request.URL.Host == "cut-off" {
		peer.ListMissingNodes = func() []string { return []string{"relay-1"} }
	} else {
		time.Sleep(time.Duration(delay))
	}
	mux, recorder := http.NewServeMux(), httptest.NewRecorder()
	peer.RegisterHandlers(mux)
	mux.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// The connected peer waits for the nodes of the machine that is cut off.
func TestSlowConnectedPeerIsPreferredToOneThatIsCutOff(t *testing.T) {
	const rtt = 100 * time.Millisecond
	newRegion := func(delay time.Duration) *Region {
		return &Region{
			RPCClient:   rpc.NewClientWithTransport(slowPeerTransport(delay)),
			PeerRegions: map[string][]string{"us": {"cut-off", "connected"}},
		}
	}
	synctest.Test(t, func(t *testing.T) {
		for range 30 {
			page, pageErr := callPeerRegion[overview](t.Context(), newRegion(nodeTimeout+rtt), "us", overviewPath, "", nodeTimeout)
			count, countErr := callPeerRegion[regionAudience](t.Context(), newRegion(countTimeout+rtt), "us", audiencePath, "shoes", peerHedgeDelay)
			if pageErr != nil || countErr != nil || page.IsProvisional() || count.IsProvisional() {
				t.Fatalf("unreachable nodes are %v (%v) and %v (%v), expected none", page.Unreachable, pageErr, count.Unreachable, countErr)
			}
		}
	})
}

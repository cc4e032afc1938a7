package admin

import (
	"context"
	_ "embed"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/egress"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/audience"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// nodeTimeout bounds the delay that a silent node adds to a region-wide request.
const nodeTimeout = 3 * time.Second

//go:embed openapi.yaml
var openAPIDocument []byte

// Region serves the admin API by querying the region's nodes over node RPC.
type Region struct {
	Name           string
	PeerRegions    map[string][]string // Node RPC addresses of each other region.
	StoreAddresses []string            // Node RPC addresses. Stores are not gossip members.
	RPCClient      *rpc.Client
	Registry       Registry
	Audience       *audience.Collector
	Routes         *route.Table
	// ListGuests returns the guests of a show that are on.
	ListGuests func(show string) []shows.Guest
	Egress     egress.Client
	// Revoke and FindShowEnd are those of revocation.List.
	Revoke      func(context.Context, revocation.Entry) error
	FindShowEnd func(show string) (succession.End, bool)
	GetTime     func() time.Time // Dates revocations.
	// WaitForStoreClocks is that of replicated.Log. If it is nil, GetTime is always reliable.
	WaitForStoreClocks func(context.Context) error

	storeNames sync.Map // By address.
}

func (r *Region) listEndpoints() map[string]func(*http.Request) (any, error) {
	return map[string]func(*http.Request) (any, error){
		"GET /v1/regions":                    r.listRegions,
		"GET /v1/regions/{name}":             r.getOverview,
		"GET /v1/nodes":                      r.listNodes,
		"POST /v1/nodes/{name}/drain":        r.drainNode,
		"GET /v1/nodes/{name}/feeds":         r.listFeeds,
		"GET /v1/shows":                      r.listShows,
		"GET /v1/shows/{show}":               r.getShow,
		"POST /v1/shows/{show}/end":          r.endShow,
		"GET /v1/shows/{show}/audience":      r.getAudience,
		"PATCH /v1/shows/{show}":             changeShow(r.patchSettings),
		"POST /v1/shows/{show}/cues":         changeShow(r.createCue),
		"DELETE /v1/shows/{show}/cues/{key}": changeShow(r.deleteCue),
		"GET /v1/sessions":                   r.listSessions,
		"DELETE /v1/sessions/{id}":           r.revokeSession,
		"POST /v1/revocations":               r.createRevocation,

		"DELETE /v1/shows/{show}/guests/{guest}":  r.removeGuest,
		"GET /v1/shows/{show}/thumbnail.jpg":      r.callEgress(getThumbnail),
		"GET /v1/shows/{show}/recordings":         r.callEgress(listRecordings),
		"DELETE /v1/shows/{show}/recordings/{id}": r.callEgress(deleteRecording),
	}
}

// RegisterRegion adds the endpoints of openapi.yaml, and that document.
func (r Router) RegisterRegion(region *Region) {
	for pattern, handler := range region.listEndpoints() {
		r.Handle(pattern, handler)
	}
	r.Mux.HandleFunc("GET /v1/openapi.yaml", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/yaml")
		_, _ = writer.Write(openAPIDocument)
	})
}

type partialResult struct {
	Unreachable []audience.Failure `json:"unreachable"`
}

// IsProvisional makes rpc.CallHedged prefer a peer that is not cut off.
func (p partialResult) IsProvisional() bool {
	return slices.ContainsFunc(p.Unreachable, func(failure audience.Failure) bool { return failure.IsReporterCutOff })
}

// callMembers calls all members concurrently, and passes the responses to collect in name order.
func callMembers[Response, Request any](ctx context.Context, client *rpc.Client, members []membership.Member,
	path string, request Request, collect func(nodeName string, response Response),
) partialResult {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	members = slices.SortedFunc(slices.Values(members), func(a, b membership.Member) int { return strings.Compare(a.Name, b.Name) })
	responses, errs := make([]Response, len(members)), make([]error, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			responses[index], errs[index] = rpc.Call[Request, Response](ctx, client, member.NodeAddress, path, request)
		})
	}
	calls.Wait()
	failures := []audience.Failure{}
	for index, member := range members {
		if errs[index] != nil {
			failures = append(failures, audience.Failure{Node: member.Name, Message: errs[index].Error()})
		} else {
			collect(member.Name, responses[index])
		}
	}
	return partialResult{failures}
}

// newNotFoundError returns status 404, or 503 if an unreachable node could hold the resource.
func (p partialResult) newNotFoundError(kind, name string) error {
	if len(p.Unreachable) > 0 {
		return rpc.NewError(http.StatusServiceUnavailable, "%s %q was not found, but node %s did not answer: %s",
			kind, name, p.Unreachable[0].Node, p.Unreachable[0].Message)
	}
	return rpc.NewError(http.StatusNotFound, "%s %q was not found in this region", kind, name)
}

// callRelays is callMembers for the region's relays, and also reports those that may be cut off.
func callRelays[Response, Request any](ctx context.Context, r *Region, path string, request Request,
	collect func(nodeName string, response Response),
) partialResult {
	roster := r.Audience.GetRoster(ctx)
	relays := slices.DeleteFunc(roster.Members, func(member membership.Member) bool { return member.Role != membership.RoleRelay })
	result := callMembers(ctx, r.RPCClient, relays, path, request, collect)
	result.Unreachable = append(result.Unreachable, roster.Missing...)
	return result
}

// findMember returns the relay with name, or unless mustBeRelay the gateway.
func (r *Region) findMember(ctx context.Context, name string, mustBeRelay bool) (membership.Member, error) {
	hasRole := func(member membership.Member) bool { return member.Role == membership.RoleRelay || !mustBeRelay }
	if member, found := r.Audience.FindMember(name); found && hasRole(member) {
		return member, nil
	}
	roster := r.Audience.GetRoster(ctx)
	for _, member := range roster.Members {
		if member.Name == name && hasRole(member) {
			return member, nil
		}
	}
	kind := map[bool]string{true: "relay", false: "relay or gateway"}[mustBeRelay]
	return membership.Member{}, partialResult{roster.Missing}.newNotFoundError(kind, name)
}

// listRegionNames starts with this node's region.
func (r *Region) listRegionNames() []string {
	return append([]string{r.Name}, slices.Sorted(maps.Keys(r.PeerRegions))...)
}

package admin

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

const (
	overviewPath   = "/v1/admin/overview"
	departuresPath = "/v1/admin/departures"
	// maxDetectionDelay exceeds the time from a crash to its departure.
	maxDetectionDelay = time.Minute
)

type regionList struct {
	Regions []string `json:"regions"`
}

// overview is what the status page shows of one region.
type overview struct {
	nodeList
	Down  []membership.Departure `json:"down,omitempty"`
	Shows []showSummary          `json:"shows"`
	Feeds []feed                 `json:"feeds"`
}

// IsProvisional also covers the seconds until gossip tells a peer that it is cut off.
func (o overview) IsProvisional() bool {
	return len(o.Unreachable) > len(o.Nodes) || o.partialResult.IsProvisional()
}

// departureReport has the departures that one node has seen since StartTime.
type departureReport struct {
	StartTime  time.Time              `json:"start_time"`
	Departures []membership.Departure `json:"departures"`
	// StoppedNames are those of Departures with HasStopped, which their JSON omits.
	StoppedNames []string `json:"stopped,omitempty"`
}

// RegisterHandlers serves the calls of other regions on the node RPC server.
func (r *Region) RegisterHandlers(mux *http.ServeMux) {
	rpc.Handle(mux, audiencePath, r.countViewers)
	rpc.Handle(mux, departuresPath, func(context.Context, struct{}) (departureReport, error) {
		report := departureReport{StartTime: r.StartTime, Departures: r.ListDepartures()}
		if r.ListRestoredDepartures != nil {
			report.Departures = append(r.ListRestoredDepartures(), report.Departures...)
		}
		for _, departure := range report.Departures {
			if departure.HasStopped {
				report.StoppedNames = append(report.StoppedNames, departure.Name)
			}
		}
		return report, nil
	})
	rpc.Handle(mux, overviewPath, func(ctx context.Context, show string) (overview, error) { return r.fetchOverview(ctx, show), nil })
}

func (r *Region) listRegions(*http.Request) (any, error) {
	return regionList{r.listRegionNames()}, nil
}

func (r *Region) getOverview(request *http.Request) (any, error) {
	name, show := request.PathValue("name"), request.URL.Query().Get("show")
	if name == r.Name {
		return r.fetchOverview(request.Context(), show), nil
	}
	if _, isKnown := r.PeerRegions[name]; !isKnown {
		return nil, rpc.NewError(http.StatusNotFound, "region %q was not found in the configuration", name)
	}
	return callPeerRegion[overview](request.Context(), r, name, overviewPath, show, nodeTimeout)
}

// fetchOverview includes the feeds of show. Its two queries run concurrently, so a silent node delays it once.
func (r *Region) fetchOverview(ctx context.Context, show string) (result overview) {
	var query sync.WaitGroup
	query.Go(func() { result.nodeList = r.fetchNodes(ctx) })
	query.Go(func() { result.Down = r.fetchDepartures(ctx) })
	feeds, _ := r.fetchFeeds(ctx, "")
	result.Shows, result.Feeds = summarizeShows(feeds), append([]feed{}, feeds[show]...)
	query.Wait()
	return result
}

// fetchDepartures takes from the other members only the crashes from before this node's start. A member that was cut
// off also lists the nodes that drained meanwhile, so most of the members that were running must agree.
func (r *Region) fetchDepartures(ctx context.Context) []membership.Departure {
	departures, members := r.ListDepartures(), r.GetMembers()
	isKnown := map[string]bool{}
	for _, departure := range departures {
		isKnown[departure.Name] = true
	}
	for _, member := range members {
		isKnown[member.Name] = true
	}
	var reports []departureReport
	callMembers(ctx, r.RPCClient, members, departuresPath, struct{}{}, func(_ string, report departureReport) {
		reports = append(reports, report)
	})
	for _, report := range reports {
		for _, departure := range report.Departures {
			if !isKnown[departure.Name] && departure.Time.Before(r.StartTime.Add(maxDetectionDelay)) && hasMajority(departure, reports) {
				departure.HasStopped = slices.ContainsFunc(reports, func(other departureReport) bool {
					return slices.Contains(other.StoppedNames, departure.Name)
				})
				departures = append(departures, departure)
			}
			isKnown[departure.Name] = true
		}
	}
	return departures
}

func hasMajority(departure membership.Departure, reports []departureReport) bool {
	var voteMargin int
	for _, report := range reports {
		if slices.ContainsFunc(report.Departures, func(other membership.Departure) bool { return other.Name == departure.Name }) {
			voteMargin++
		} else if report.StartTime.Before(departure.Time) {
			voteMargin--
		}
	}
	return voteMargin > 0
}

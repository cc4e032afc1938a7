package admin

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

type showSummary struct {
	Show         string `json:"show"`
	Live         bool   `json:"live"`
	Origin       string `json:"origin,omitempty"`
	OriginRegion string `json:"origin_region,omitempty"`
	ViewerCount  int    `json:"viewer_count"`
	FeedCount    int    `json:"feed_count"`
	Bitrate      int    `json:"bitrate"`
}

type showList struct {
	Shows []showSummary `json:"shows"`
	partialResult
}

type feed struct {
	Node string `json:"node"`
	cascade.ShowStatus
}

type feedList struct {
	Feeds []feed `json:"feeds"`
}

type showDetail struct {
	showSummary
	Feeds []feed `json:"feeds"`
	partialResult
}

// fetchFeeds returns the feeds by show name: of one show, or of all if show is empty.
func (r *Region) fetchFeeds(ctx context.Context, show string) (map[string][]feed, partialResult) {
	feeds := map[string][]feed{}
	var relays []membership.Member
	listRelays := func() []membership.Member {
		relays = r.listRelays()
		return relays
	}
	partial := callRegion(ctx, r, listRelays, showsPath, show, func(nodeName string, statuses []cascade.ShowStatus) {
		for _, status := range statuses {
			feeds[status.Show] = append(feeds[status.Show], feed{nodeName, status})
		}
	})
	return feeds, r.addJoinedRelays(r.addLostRelays(ctx, partial), relays)
}

func summarizeFeeds(feeds []feed) showSummary {
	summary := showSummary{Show: feeds[0].Show, FeedCount: len(feeds)}
	for _, feed := range feeds {
		summary.ViewerCount += feed.ViewerCount
		if feed.Live {
			summary.Bitrate = max(summary.Bitrate, feed.Bitrate)
		}
		if feed.Live && (feed.IsOrigin || !summary.Live) {
			summary.Live, summary.Origin, summary.OriginRegion = true, feed.OriginName, feed.OriginRegion
		}
	}
	return summary
}

func summarizeShows(feeds map[string][]feed) []showSummary {
	summaries := []showSummary{}
	for _, show := range slices.Sorted(maps.Keys(feeds)) {
		summaries = append(summaries, summarizeFeeds(feeds[show]))
	}
	return summaries
}

func (r *Region) listShows(request *http.Request) (any, error) {
	feeds, partial := r.fetchFeeds(request.Context(), "")
	return showList{summarizeShows(feeds), partial}, nil
}

func (r *Region) listFeeds(request *http.Request) (any, error) {
	relay, err := r.findMember(r.listRelays(), "relay", request.PathValue("name"))
	if err != nil {
		return nil, err
	}
	statuses, err := rpc.Call[string, []cascade.ShowStatus](request.Context(), r.RPCClient, relay.NodeAddress, showsPath, "")
	list := feedList{[]feed{}}
	for _, status := range statuses {
		list.Feeds = append(list.Feeds, feed{relay.Name, status})
	}
	return list, err
}

func (r *Region) getShow(request *http.Request) (any, error) {
	show := request.PathValue("show")
	feeds, partial := r.fetchFeeds(request.Context(), show)
	if feeds[show] == nil {
		return nil, partial.newNotFoundError("show", show)
	}
	return showDetail{summarizeFeeds(feeds[show]), feeds[show], partial}, nil
}

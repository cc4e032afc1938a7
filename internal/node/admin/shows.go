package admin

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/registry"
)

const defaultShowLimit = 1000

type showSummary struct {
	Show         string        `json:"show"`
	Live         bool          `json:"live"`
	Origin       string        `json:"origin,omitempty"`
	OriginRegion string        `json:"origin_region,omitempty"`
	ViewerCount  int           `json:"viewer_count"`
	FeedCount    int           `json:"feed_count"`
	Bitrate      int           `json:"bitrate"`
	Parent       string        `json:"parent,omitempty"`
	Guests       []shows.Guest `json:"guests,omitempty"`
}

type showList struct {
	Shows []showSummary `json:"shows"`
	Next  string        `json:"next,omitempty"`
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

// feedFilter selects the feeds of Shows, and of the names after After and up to Last. An empty field selects all.
type feedFilter struct {
	Shows       []string
	After, Last string
}

func (f feedFilter) excludes(status cascade.ShowStatus) bool {
	return len(f.Shows) > 0 && !slices.Contains(f.Shows, status.Show) || status.Show <= f.After || f.Last != "" && status.Show > f.Last
}

// fetchFeeds returns the feeds by show name.
func (r *Region) fetchFeeds(ctx context.Context, filter feedFilter) (map[string][]feed, partialResult) {
	feeds := map[string][]feed{}
	return feeds, callRelays(ctx, r, showsPath, filter, func(nodeName string, statuses []cascade.ShowStatus) {
		for _, status := range statuses {
			feeds[status.Show] = append(feeds[status.Show], feed{nodeName, status})
		}
	})
}

func (r *Region) summarizeFeeds(feeds []feed) showSummary {
	show := feeds[0].Show
	summary := showSummary{Show: show, FeedCount: len(feeds), Parent: r.Routes.Find(show).Parent, Guests: r.ListGuests(show)}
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

// summarizeShows omits the guests.
func (r *Region) summarizeShows(feeds map[string][]feed) []showSummary {
	summaries := []showSummary{}
	for _, show := range slices.Sorted(maps.Keys(feeds)) {
		if !r.isGuest(show) {
			summaries = append(summaries, r.summarizeFeeds(feeds[show]))
		}
	}
	return summaries
}

// showPage selects the first limit shows whose names follow after.
type showPage struct {
	after string
	limit int
}

func (r *Region) listShows(request *http.Request) (any, error) {
	query, err := parseQuery(request, "scope", "after", "limit")
	if err != nil {
		return nil, err
	}
	limit, err := strconv.Atoi(cmp.Or(query["limit"], strconv.Itoa(defaultShowLimit)))
	if err != nil || limit < 1 || limit > registry.MaxPageSize {
		return nil, rpc.NewError(http.StatusBadRequest, "limit is %.80q, expected 1 to %d", query["limit"], registry.MaxPageSize)
	}
	switch page := (showPage{query["after"], limit}); query["scope"] {
	case "global":
		return r.listGlobalShows(request.Context(), page), nil
	case "region", "":
		return r.listRegionShows(request.Context(), page), nil
	default:
		return nil, rpc.NewError(http.StatusBadRequest, "scope is %.80q, expected region or global", query["scope"])
	}
}

// listRegionCounts returns the shows that have viewers or their origin in the region, and how many of them are live.
func (r *Region) listRegionCounts(ctx context.Context) (counts map[string]int, liveCount int) {
	counts, _ = r.Audience.ListCounts(ctx, false)
	maps.DeleteFunc(counts, func(show string, _ int) bool { return r.isGuest(show) })
	for _, entry := range r.Routes.ListLive(time.Now()) {
		if count := counts[entry.Show]; count > 0 || entry.Origin.Region == r.Name && entry.Parent == "" {
			counts[entry.Show] = count
			liveCount++
		}
	}
	return counts, liveCount
}

// listRegionShows takes the end of the page from the counts, so that the relays send no more than the page.
func (r *Region) listRegionShows(ctx context.Context, page showPage) showList {
	filter := feedFilter{After: page.after}
	counts, _ := r.listRegionCounts(ctx)
	maps.DeleteFunc(counts, func(show string, _ int) bool { return show <= page.after })
	if len(counts) > page.limit {
		filter.Last = slices.Sorted(maps.Keys(counts))[page.limit-1]
	}
	feeds, partial := r.fetchFeeds(ctx, filter)
	list := showList{r.summarizeShows(feeds), filter.Last, partial}
	if len(list.Shows) > page.limit {
		list.Shows, list.Next = list.Shows[:page.limit], list.Shows[page.limit-1].Show
	}
	return list
}

func (r *Region) listFeeds(request *http.Request) (any, error) {
	relay, err := r.findMember(request.Context(), request.PathValue("name"), true)
	if err != nil {
		return nil, err
	}
	statuses, err := rpc.Call[feedFilter, []cascade.ShowStatus](request.Context(), r.RPCClient, relay.NodeAddress, showsPath, feedFilter{})
	list := feedList{[]feed{}}
	for _, status := range statuses {
		list.Feeds = append(list.Feeds, feed{relay.Name, status})
	}
	return list, err
}

func (r *Region) getShow(request *http.Request) (any, error) {
	show := request.PathValue("show")
	feeds, partial := r.fetchFeeds(request.Context(), feedFilter{Shows: []string{show}})
	if feeds[show] == nil {
		return nil, partial.newNotFoundError("show", show)
	}
	return showDetail{r.summarizeFeeds(feeds[show]), feeds[show], partial}, nil
}

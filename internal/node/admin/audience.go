package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/audience"
	"github.com/liverelay/liverelay/internal/shows/state"
)

type showAudience struct {
	audience.RegionCount
	State string `json:"state"`
	// Settings is nil if the registry has not answered.
	Settings *shows.Settings                 `json:"settings,omitempty"`
	Regions  map[string]audience.RegionCount `json:"regions"`
	Guests   []shows.Guest                   `json:"guests,omitempty"`
}

type globalShow struct {
	Show        string        `json:"show"`
	State       string        `json:"state"`
	ViewerCount int           `json:"viewer_count"`
	Guests      []shows.Guest `json:"guests,omitempty"`
}

type globalShowList struct {
	Shows      []globalShow `json:"shows"`
	Next       string       `json:"next,omitempty"`
	IsComplete bool         `json:"is_complete"`
	partialResult
}

// formatState gives "unknown" unless the state is certain, because a backend must not end a sale for a silent region.
func formatState(info state.ShowInfo, err error) string {
	if err != nil || info.IsOriginUnreachable {
		return control.ShowStateUnknown.String()
	}
	return info.State.String()
}

func (r *Region) getAudience(request *http.Request) (any, error) {
	show, err := parseShowName(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), registryTimeout)
	defer cancel()
	total := showAudience{Guests: r.ListGuests(show)}
	var count sync.WaitGroup
	count.Go(func() { total.Regions = r.Audience.CountViewers(ctx, show) })
	info, err := r.Registry.FetchShow(ctx, show)
	count.Wait()
	if total.State = formatState(info, err); err == nil {
		total.Settings = &info.Settings
	}
	for _, name := range r.listRegionNames() {
		total.ViewerCount += total.Regions[name].ViewerCount
		total.Unreachable = append(total.Unreachable, total.Regions[name].Unreachable...)
	}
	total.IsComplete = len(total.Unreachable) == 0
	return total, nil
}

// listGlobalShows joins the registry's shows with those that only relays know, whose viewers wait for a publisher.
func (r *Region) listGlobalShows(ctx context.Context, page showPage) globalShowList {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	var counts map[string]int
	var missing []audience.Failure
	var count sync.WaitGroup
	count.Go(func() { counts, missing = r.Audience.ListCounts(ctx, true) })
	infos, err := r.Registry.ListShows(ctx, page.after, page.limit)
	count.Wait()
	if err != nil {
		missing = append(missing, audience.Failure{Node: "shows.voters", Message: err.Error()})
	}
	list := globalShowList{Shows: make([]globalShow, 0, len(infos)), IsComplete: len(missing) == 0}
	list.Unreachable = append([]audience.Failure{}, missing...)
	for _, info := range infos {
		list.Shows = append(list.Shows, globalShow{info.Show, formatState(info, nil), counts[info.Show], r.ListGuests(info.Show)})
		delete(counts, info.Show)
	}
	otherState := formatState(state.ShowInfo{State: control.ShowStateNotStarted}, err)
	for show := range counts {
		if show > page.after && !r.isGuest(show) && (len(infos) < page.limit || show < infos[len(infos)-1].Show) {
			list.Shows = append(list.Shows, globalShow{show, otherState, counts[show], r.ListGuests(show)})
		}
	}
	slices.SortFunc(list.Shows, func(a, b globalShow) int { return strings.Compare(a.Show, b.Show) })
	if len(list.Shows) >= page.limit {
		list.Shows = list.Shows[:page.limit]
		list.Next = list.Shows[page.limit-1].Show
	}
	return list
}

package admin

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
)

const (
	defaultSessionLimit = 100
	maxSessionLimit     = 1000 // Each of up to 400 relays returns this many before the merge.
)

type sessionList struct {
	sessionPage
	partialResult
}

// sessionFilter selects sessions. An empty string matches every value.
type sessionFilter struct {
	ID, Show, SubjectHash       string
	Limit                       int
	IncludesEnded, ExcludesOpen bool
}

func (f sessionFilter) excludes(record *sessionlog.Record) bool {
	return f.ExcludesOpen && record.EndTime.IsZero() || f.Show != "" && f.Show != record.Show ||
		f.ID != "" && f.ID != record.ID.String() ||
		f.SubjectHash != "" && f.SubjectHash != sessionlog.FormatHash(record.SubjectHash)
}

type sessionPage struct {
	Sessions   []Session `json:"sessions"`
	TotalCount int       `json:"total_count"`
}

// truncate keeps filter.Limit sessions: the newest if filter includes ended ones, and otherwise the oldest.
func (p *sessionPage) truncate(filter sessionFilter) {
	slices.SortFunc(p.Sessions, func(a, b Session) int { return a.StartTime.Compare(b.StartTime) })
	if filter.IncludesEnded {
		slices.Reverse(p.Sessions)
	}
	p.Sessions = p.Sessions[:min(len(p.Sessions), max(filter.Limit, 0))]
}

func (l LocalNode) findSessions(ctx context.Context, filter sessionFilter) (page sessionPage, err error) {
	name := l.GetStatus().Name
	err = l.VisitSessions(ctx, filter.IncludesEnded, func(record *sessionlog.Record) {
		if filter.excludes(record) {
			return
		}
		page.TotalCount++
		page.Sessions = append(page.Sessions, describeSession(name, record))
		if len(page.Sessions) == 2*maxSessionLimit {
			page.truncate(filter)
		}
	})
	page.truncate(filter)
	return page, err
}

// fetchSessions asks all relays if relays is empty.
func (r *Region) fetchSessions(ctx context.Context, filter sessionFilter, relays ...membership.Member) sessionList {
	list := sessionList{sessionPage: sessionPage{Sessions: []Session{}}}
	addPage := func(_ string, page sessionPage) {
		list.Sessions = append(list.Sessions, page.Sessions...)
		list.TotalCount += page.TotalCount
	}
	if len(relays) == 0 {
		list.partialResult = callRelays(ctx, r, sessionsPath, filter, addPage)
	} else {
		list.partialResult = callMembers(ctx, r.RPCClient, relays, sessionsPath, filter, addPage)
	}
	list.truncate(filter)
	return list
}

func (r *Region) listSessions(request *http.Request) (any, error) {
	var relays []membership.Member
	filter := sessionFilter{Limit: defaultSessionLimit}
	query, err := parseQuery(request, "show", "subject", "state", "node", "limit")
	if err != nil {
		return nil, err
	}
	for name, value := range query {
		switch name {
		case "show":
			filter.Show = value
		case "subject":
			filter.SubjectHash = sessionlog.FormatHash(auth.HashClaim(value))
		case "state":
			if value != "open" && value != "ended" && value != "all" {
				return nil, rpc.NewError(http.StatusBadRequest, "state is %q, expected open, ended or all", value)
			}
			filter.IncludesEnded, filter.ExcludesOpen = value != "open", value == "ended"
		case "node":
			relay, err := r.findMember(request.Context(), value, true)
			if err != nil {
				return nil, err
			}
			relays = []membership.Member{relay}
		case "limit":
			if filter.Limit, err = strconv.Atoi(value); err != nil || filter.Limit < 0 || filter.Limit > maxSessionLimit {
				return nil, rpc.NewError(http.StatusBadRequest, "limit is %q, expected 0 to %d", value, maxSessionLimit)
			}
		}
	}
	return r.fetchSessions(request.Context(), filter, relays...), nil
}

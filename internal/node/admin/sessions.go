package admin

import (
	"context"
	"encoding/hex"
	"net/http"
	"strconv"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

const (
	defaultSessionLimit = 100
	maxSessionLimit     = 1000 // Each of up to 400 relays returns this many before the merge.
)

type sessionList struct {
	sessionPage
	partialResult
}

// FormatHash returns a claim's hash as Session holds it: empty for an absent claim.
func FormatHash(hash [16]byte) string {
	if hash == [16]byte{} {
		return ""
	}
	return hex.EncodeToString(hash[:])
}

func (r *Region) fetchSessions(ctx context.Context, relays []membership.Member, filter sessionFilter) sessionList {
	list := sessionList{sessionPage: sessionPage{Sessions: []Session{}}}
	list.partialResult = callMembers(ctx, r.RPCClient, relays, sessionsPath, filter, func(_ string, page sessionPage) {
		list.Sessions = append(list.Sessions, page.Sessions...)
		list.TotalCount += page.TotalCount
	})
	list.truncate(filter.Limit)
	return list
}

func (r *Region) listSessions(request *http.Request) (any, error) {
	relays, filter := r.listRelays(), sessionFilter{Limit: defaultSessionLimit}
	for name, values := range request.URL.Query() {
		switch value := values[0]; name {
		case "show":
			filter.Show = value
		case "subject":
			filter.SubjectHash = FormatHash(auth.HashClaim(value))
		case "node":
			relay, err := findMember(relays, "relay", value)
			if err != nil {
				return nil, err
			}
			relays = []membership.Member{relay}
		case "limit":
			var err error
			if filter.Limit, err = strconv.Atoi(value); err != nil || filter.Limit < 0 || filter.Limit > maxSessionLimit {
				return nil, rpc.NewError(http.StatusBadRequest, "limit is %q, expected 0 to %d", value, maxSessionLimit)
			}
		default:
			return nil, rpc.NewError(http.StatusBadRequest, "unknown query parameter %q, expected show, subject, node or limit", name)
		}
	}
	return r.fetchSessions(request.Context(), relays, filter), nil
}

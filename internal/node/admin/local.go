package admin

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/consensus"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
)

// Node RPC paths.
const (
	statusPath   = "/v1/admin/status"
	showsPath    = "/v1/admin/shows"
	sessionsPath = "/v1/admin/sessions"
	drainPath    = "/v1/admin/drain"
)

// NodeStatus describes one node.
type NodeStatus struct {
	Name           string        `json:"name"`
	Role           string        `json:"role"`
	Region         string        `json:"region"`
	Zone           string        `json:"zone,omitempty"`
	Version        string        `json:"version"`
	Time           time.Time     `json:"time"`
	Ready          bool          `json:"ready"`
	NotReadyReason string        `json:"not_ready_reason,omitempty"`
	KeyRevision    int           `json:"key_revision"`
	ViewerCount    int           `json:"viewer_count"`
	Capacity       int           `json:"capacity"`
	OriginOnly     bool          `json:"origin_only,omitempty"`
	JoinCount      uint64        `json:"join_count"`
	ResumeCount    uint64        `json:"resume_count"`
	Playback       *Playback     `json:"playback,omitempty"`     // Only on a relay.
	Availability   *Availability `json:"availability,omitempty"` // Only on a relay.
	// Voters are the names of shows.voters, and HasRegistry is set while the node has a stream to their leader.
	Voters      []string          `json:"voters"`
	HasRegistry bool              `json:"has_registry"`
	Voter       *consensus.Status `json:"voter,omitempty"` // Only on a store that votes in the registry.
}

// Availability says whom a relay serves, why, and how many more viewers it invites.
type Availability struct {
	State         string `json:"state"`
	Reason        string `json:"reason"`
	SpareCapacity int    `json:"spare_capacity"`
}

// SessionSource calls visit with a relay's open sessions and, if includesEnded is set, its ended ones.
type SessionSource func(ctx context.Context, includesEnded bool, visit func(*sessionlog.Record)) error

// LocalNode is what a node contributes to the admin API of its region.
type LocalNode struct {
	GetStatus  func() NodeStatus
	StartDrain func()
	// ListShows and VisitSessions are nil except on a relay.
	ListShows     func() []cascade.ShowStatus
	VisitSessions SessionSource
}

// RegisterHandlers serves the node's part on the node RPC server.
func (l LocalNode) RegisterHandlers(mux *http.ServeMux) {
	rpc.Handle(mux, statusPath, func(context.Context, struct{}) (NodeStatus, error) { return l.GetStatus(), nil })
	rpc.Handle(mux, drainPath, func(context.Context, struct{}) (struct{}, error) {
		l.StartDrain()
		return struct{}{}, nil
	})
	if l.ListShows == nil {
		return
	}
	rpc.Handle(mux, showsPath, func(_ context.Context, filter feedFilter) ([]cascade.ShowStatus, error) {
		return slices.DeleteFunc(l.ListShows(), filter.excludes), nil
	})
	rpc.Handle(mux, sessionsPath, l.findSessions)
}

// FetchNodeStatus returns the status of the node with the given node RPC address.
func FetchNodeStatus(ctx context.Context, client *rpc.Client, address string) (NodeStatus, error) {
	return rpc.Call[struct{}, NodeStatus](ctx, client, address, statusPath, struct{}{})
}

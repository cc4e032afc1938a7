package children

import (
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/support/prefetch"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// passivePeer is a shard.Peer that sends nothing itself. The relaylink.Server finds out when its session has closed.
type passivePeer struct {
	shard.Session
	path udpio.Path
}

func (p *passivePeer) Path() udpio.Path                     { return p.path }
func (*passivePeer) Poll(time.Time) time.Time               { return time.Time{} }
func (*passivePeer) RequestMove(time.Time, shard.Move) bool { return false }
func (*passivePeer) Release(time.Time, control.Status)      {}
func (*passivePeer) AddPollState(*prefetch.WorkingSet)      {}
func (*passivePeer) AddFeedbackState(*prefetch.WorkingSet)  {}

// subscription is the relaylink.Source of one show for one child. As a session it is listed, counted, checked for
// a retired key, and awaited by a drain.
type subscription struct {
	*cascade.Feed
	peer passivePeer
}

func (h *Handler) openSubscription(path udpio.Path, show, token string) (relaylink.Source, error) {
	group := h.server.group
	feed, err := group.Cascade.AdmitChild(show, token)
	if err != nil {
		group.Logger.Debug("refused a child relay", "show", show, "address", path.Remote, "error", err)
		return nil, err
	}
	opened := &subscription{Feed: feed}
	peer := &opened.peer
	peer.path = path
	peer.Initialize(h.Shard(), peer, shard.KindChildRelay, show)
	peer.AssignIdentity(auth.Identity{TokenHash: control.HashToken(token)})
	peer.OpenWithoutPolling(feed)
	group.Metrics.Joins[shard.KindChildRelay].Inc()
	return opened, nil
}

func (s *subscription) Stream() *media.Stream { return s.Feed.Stream }
func (s *subscription) IsClosed() bool        { return s.peer.State() == shard.StateClosed }
func (s *subscription) Close(now time.Time)   { s.peer.Close(now, control.StatusOK) }

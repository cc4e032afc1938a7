package webrtc

import (
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// pathRoute names the sessions that use one path. A source address can be forged, so a claimant
// replaces the owner only after it has validated the path, and gets only STUN responses until then.
type pathRoute struct{ owner, claimant *session }

// routeTable finds WHIP and WHEP sessions on all shards. Unlike the SDK's, their datagrams carry
// no shard selector.
type routeTable struct {
	mutex  sync.RWMutex
	byKey  map[string]*session
	byPath map[udpio.Path]pathRoute
}

func (r *routeTable) findByKey(key string) *session {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.byKey[key]
}

func (r *routeTable) findByPath(path udpio.Path, isSTUN bool) *session {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	route := r.byPath[path]
	if route.owner == nil || (isSTUN && route.claimant != nil) {
		return route.claimant
	}
	return route.owner
}

// addKey returns false if another session has the key.
func (r *routeTable) addKey(session *session) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byKey[session.key] != nil {
		return false
	}
	r.byKey[session.key] = session
	return true
}

func (r *routeTable) removeKey(session *session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.byKey, session.key)
}

func (r *routeTable) updatePath(session *session, path udpio.Path, state peer.PathState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	route := r.byPath[path]
	if route.owner == session {
		route.owner = nil
	}
	if route.claimant == session {
		route.claimant = nil
	}
	switch state {
	case peer.PathAuthenticated:
		route.claimant = session
	case peer.PathValidated:
		route.owner = session
	}
	r.byPath[path] = route
	if route == (pathRoute{}) {
		delete(r.byPath, path)
	}
}

// HandleDatagram handles a datagram that current has received, or passes a copy to the shard that owns it. It runs on
// the goroutine of current.
func (s *Server) HandleDatagram(now time.Time, current *shard.Shard, datagram *udpio.Datagram) {
	var session *session
	if check := peer.ParseCheck(datagram.Data); check != nil {
		session = s.routes.findByKey(signaling.DeriveSessionKey(check.LocalUfrag))
		if session == nil {
			session = s.startPassJoin(now, current, datagram.Path, check)
		}
	} else {
		session = s.routes.findByPath(datagram.Path, peer.IsSTUN(datagram.Data))
	}
	switch {
	case session == nil:
		current.CountDrop(shard.DropUnknownConnection)
	case session.Shard() != current:
		session.Shard().Conn().Deliver(*datagram)
	default:
		session.handleDatagram(now, datagram)
		session.followDatagram(datagram)
	}
}

// followDatagram transfers a connected session to the shard at which the kernel delivers its selected path. That path
// was unknown when the session was created.
func (s *session) followDatagram(datagram *udpio.Datagram) {
	if s.mayFollow(datagram.Data) && s.Shard().Conn() != datagram.Receiver && datagram.Path == s.Path() {
		s.TransferTo(datagram.Receiver)
	}
}

// mayFollow excludes STUN, whose requests the kernel steers by their transaction ID, and a session that is moving to
// another relay, which belongs to the shard that requested the move.
func (s *session) mayFollow(datagram []byte) bool {
	return s.hasConnected && s.moveDeadline.IsZero() && !peer.IsSTUN(datagram)
}

package relay

import (
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func getSessionKey(ufrag string) string { return ufrag[:min(len(ufrag), signaling.SessionKeySize)] }

// pathRoute names the sessions that use one path. A source address can be forged, so a claimant
// replaces the owner only after it has validated the path, and gets only STUN responses until then.
type pathRoute struct{ owner, claimant *webrtcSession }

// webrtcRoutes finds WHIP and WHEP sessions on all shards. Unlike the SDK's, their datagrams carry
// no shard selector.
type webrtcRoutes struct {
	mutex  sync.RWMutex
	byKey  map[string]*webrtcSession
	byPath map[udpio.Path]pathRoute
}

func (r *webrtcRoutes) findByKey(key string) *webrtcSession {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.byKey[key]
}

func (r *webrtcRoutes) findByPath(path udpio.Path, isSTUN bool) *webrtcSession {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	route := r.byPath[path]
	if route.owner == nil || (isSTUN && route.claimant != nil) {
		return route.claimant
	}
	return route.owner
}

func (r *webrtcRoutes) addKey(session *webrtcSession) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.byKey[session.key] = session
}

func (r *webrtcRoutes) removeKey(session *webrtcSession) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.byKey, session.key)
}

func (r *webrtcRoutes) updatePath(session *webrtcSession, path udpio.Path, state peer.PathState) {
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
	if r.byPath[path] = route; route == (pathRoute{}) {
		delete(r.byPath, path)
	}
}

func (s *shard) routeWebRTCDatagram(now time.Time, datagram *udpio.Datagram) {
	var session *webrtcSession
	if check := peer.ParseCheck(datagram.Data); check != nil {
		if session = s.relay.webrtc.routes.findByKey(getSessionKey(check.LocalUfrag)); session == nil {
			session = s.openDeferredSession(now, check)
		}
	} else {
		session = s.relay.webrtc.routes.findByPath(datagram.Path, peer.IsSTUN(datagram.Data))
	}
	if session == nil {
		s.countDrop(dropUnknownConnection)
	} else if !s.forwardDatagram(session.shard, datagram) {
		session.prefetchForFeedback()
		if !session.hasConnected || session.kind == kindWHIP {
			s.shortenWakeInterval(now)
		}
		session.transport.HandleDatagram(now, datagram.Path, datagram.Data)
		session.requestPoll()
	}
}

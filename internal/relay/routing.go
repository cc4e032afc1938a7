package relay

import (
	"math"
	"time"

	"golang.org/x/net/bpf"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// buildSteeringProgram makes the kernel deliver an SDK datagram to the shard that selectShard would
// choose, whatever its source address. Other datagrams are spread by source address.
func buildSteeringProgram(shardCount int) []bpf.Instruction {
	return []bpf.Instruction{
		bpf.LoadAbsolute{Off: 1, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: control.FeedbackPacketType, SkipFalse: 2},
		bpf.LoadAbsolute{Off: control.FeedbackSelectorOffset, Size: 1},
		bpf.Jump{Skip: 3},
		bpf.LoadAbsolute{Off: 0, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: 0, SkipFalse: 3}, // A STUN request starts with 0.
		bpf.LoadAbsolute{Off: control.STUNSelectorOffset, Size: 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: uint32(shardCount)},
		bpf.RetA{},
		bpf.RetConstant{Val: math.MaxUint32},
	}
}

func (r *Relay) selectShard(selector byte) *shard { return r.shards[int(selector)%len(r.shards)] }

// forwardDatagram passes a copy of datagram to owner and returns true, unless owner is this shard.
func (s *shard) forwardDatagram(owner *shard, datagram *udpio.Datagram) bool {
	if owner == s {
		return false
	}
	owner.conn.Deliver(*datagram)
	return true
}

func (s *shard) routeDatagram(now time.Time, datagram *udpio.Datagram) {
	if id, isFeedback := control.GetFeedbackConnection(datagram.Data); isFeedback {
		if s.forwardDatagram(s.relay.selectShard(id.GetShardSelector()), datagram) {
			return
		}
		if connection := s.connections[id]; connection != nil && connection.state == stateOpen {
			connection.prefetchForFeedback()
			connection.handleFeedback(now, datagram)
		} else {
			s.countDrop(dropUnknownConnection)
		}
	} else if !control.IsControl(datagram.Data) {
		s.routeWebRTCDatagram(now, datagram)
	} else if !s.forwardDatagram(s.relay.selectShard(datagram.Data[control.STUNSelectorOffset]), datagram) {
		s.handleRequest(now, datagram)
	}
}

// inboundRequest is a parsed request with its source. It is valid only while it is being handled.
type inboundRequest struct {
	*control.Request
	path udpio.Path
	size int
}

func (s *shard) handleRequest(now time.Time, datagram *udpio.Datagram) {
	request := inboundRequest{Request: &s.request, path: datagram.Path, size: len(datagram.Data)}
	if request.Parse(datagram.Data) != nil {
		s.countDrop(dropMalformed)
		return
	}
	switch request.Kind {
	case control.KindJoin, control.KindProbe:
		s.handleFirstContact(now, request)
	case control.KindResume:
		s.handleResume(now, request)
	case control.KindCheck, control.KindRestart:
		if connection := s.connections[request.Connection]; connection != nil {
			connection.handleRequest(now, request)
		} else {
			s.sendResponse(request.path, nil, &control.Response{
				Transaction: request.Transaction, Status: control.StatusUnknownConnection, Connection: request.Connection,
			})
		}
	}
}

func (s *shard) sendResponse(path udpio.Path, key *control.Key, response *control.Response) {
	s.sendLimitedResponse(path, key, response, math.MaxInt)
}

// sendLimitedResponse returns the number of bytes sent, which is 0 if the datagram exceeds maxSize.
func (s *shard) sendLimitedResponse(path udpio.Path, key *control.Key, response *control.Response, maxSize int) int {
	response.Relay = s.relay.self.ID
	datagram := response.Encode(key)
	if len(datagram) > maxSize {
		return 0
	}
	udpio.WriteDatagram(s.conn, path, datagram)
	s.relay.metrics.responses[response.Status].Inc()
	return len(datagram)
}

package replica

import (
	"fmt"
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

// A replica cannot tell whether its disk is old, so every start follows three rules:
//
//  1. It merges the records and watermarks of both peers before it votes, and serves its own disk to
//     them meanwhile.
//  2. It takes an incarnation above any that it or a peer has seen for it, and each peer makes that
//     durable before it serves the merge. Clients then reject grants of the earlier incarnation.
//  3. It forgets all claims, and takes none from a peer.
type Phase int

const (
	PhaseQuerying Phase = iota // Reading the incarnations that the peers have seen.
	PhaseMerging               // Reading the peers' records under a new incarnation.
	PhaseVoting                // Answering calls, and polling the peers for a new generation.
)

// Peer timers count ticks, so clock steps do not affect them.
const (
	peerPollTicks  = int(100 * time.Millisecond / TickInterval)
	peerRetryTicks = int(500 * time.Millisecond / TickInterval)
	// A merge copies whole tables, so the delay before a repeated one doubles up to maxMergeDelayTicks.
	maxMergeDelayTicks = int(time.Second / TickInterval)
)

// peerProgress is the exchange with one peer in the current phase. One request is outstanding at a time.
type peerProgress struct {
	index          int
	requestID      uint64
	cursor         uint32
	startID        uint64 // Of the peer process that served the previous page.
	generation     uint64
	isComplete     bool
	ticksUntilSend int
}

func (r *Replica) enterPhase(phase Phase) {
	r.Phase = phase
	r.mergeDelayTicks = 1
	for offset := range r.peers {
		r.resetPeer((r.Index+1+offset)%store.ReplicaCount, 0)
	}
}

func (r *Replica) getPeer(peerIndex int) *peerProgress {
	return &r.peers[(peerIndex-r.Index-1+store.ReplicaCount)%store.ReplicaCount]
}

// resetPeer restarts the exchange with a peer. The new request ID invalidates replies in flight.
func (r *Replica) resetPeer(peerIndex, delayTicks int) {
	*r.getPeer(peerIndex) = peerProgress{index: peerIndex, requestID: r.DrawRandom(), ticksUntilSend: delayTicks}
}

// handlePeerConnected repeats the outstanding request at the next tick.
func (r *Replica) handlePeerConnected(peerIndex int) { r.getPeer(peerIndex).ticksUntilSend = 0 }

func (r *Replica) pollPeers() {
	for offset := range r.peers {
		peer := &r.peers[offset]
		if peer.ticksUntilSend--; peer.ticksUntilSend <= 0 && !peer.isComplete {
			r.sendPeerRequest(peer)
		}
	}
}

func (r *Replica) sendPeerRequest(peer *peerProgress) {
	request := protocol.PeerRequest{SenderIndex: r.Index, Id: peer.requestID, Cursor: peer.cursor}
	if r.Phase == PhaseMerging {
		request.Incarnation = r.State.Incarnations[r.Index]
	}
	peer.ticksUntilSend = peerRetryTicks
	r.SendToPeer(peer.index, protocol.EncodePeerRequest(request))
}

func (r *Replica) handlePeerRequest(request protocol.PeerRequest) ([]byte, error) {
	if request.SenderIndex >= store.ReplicaCount || request.SenderIndex == r.Index {
		return nil, fmt.Errorf("replica with index %d received a peer request from index %d: "+
			"each replica needs its own index below %d", r.Index, request.SenderIndex, store.ReplicaCount)
	}
	reply := protocol.PeerReply{SenderIndex: r.Index, RequestID: request.Id, StartID: r.startID}
	if request.Incarnation != 0 {
		r.raiseIncarnation(request.SenderIndex, request.Incarnation)
		reply.Records, reply.NextCursor = r.Table.AppendPage(nil, request.Cursor, r.Limits.PageSize)
	}
	reply.State = r.State
	return protocol.EncodePeerReply(reply), nil
}

func (r *Replica) raiseIncarnation(replicaIndex int, incarnation uint64) {
	if incarnation <= r.State.Incarnations[replicaIndex] {
		return
	}
	r.State.Incarnations[replicaIndex] = incarnation
	if replicaIndex != r.Index {
		// The peer has restarted, so the generation that it reported earlier may be void.
		r.resetPeer(replicaIndex, 0)
	} else if r.Phase != PhaseQuerying {
		// A delayed request from an aborted start has superseded this incarnation.
		r.Table.clearClaims()
		r.enterPhase(PhaseQuerying)
	}
}

func (r *Replica) HandlePeerReply(wallTime time.Time, peerIndex int, message []byte) error {
	body, err := protocol.ParseReply(message, protocol.KindPeerReply, peerIndex)
	if err != nil {
		return err
	}
	reply, peer := protocol.DecodePeerReply(body), r.getPeer(peerIndex)
	if reply.RequestID != peer.requestID || peer.isComplete {
		return nil
	}
	for replicaIndex, incarnation := range reply.State.Incarnations {
		r.raiseIncarnation(replicaIndex, incarnation)
	}
	switch {
	case reply.RequestID != peer.requestID: // raiseIncarnation has reset the exchange.
	case r.Phase == PhaseVoting:
		// This replica has granted nothing in a newer generation, so it has nothing to recover.
		r.State.Generation = max(r.State.Generation, reply.State.Generation)
		r.resetPeer(peerIndex, peerPollTicks)
	case r.Phase == PhaseQuerying:
		peer.isComplete = true
		if r.areBothPeersComplete() {
			r.State.Incarnations[r.Index]++
			r.enterPhase(PhaseMerging)
		}
	case peer.cursor != 0 && reply.StartID != peer.startID:
		r.resetPeer(peerIndex, 0) // All pages must come from one disk.
	default:
		r.mergePage(peer, reply)
		if r.areBothPeersComplete() {
			r.finishMerge(wallTime)
		}
	}
	return nil
}

func (r *Replica) areBothPeersComplete() bool { return r.peers[0].isComplete && r.peers[1].isComplete }

func (r *Replica) mergePage(peer *peerProgress, reply protocol.PeerReply) {
	r.Table.MergeRecords(reply.Records)
	r.State.Watermark = max(r.State.Watermark, reply.State.Watermark)
	peer.startID, peer.generation, peer.cursor = reply.StartID, reply.State.Generation, reply.NextCursor
	peer.isComplete = reply.NextCursor == 0
	if !peer.isComplete {
		peer.requestID = r.DrawRandom()
		r.sendPeerRequest(peer)
	}
}

// finishMerge starts voting, unless another replica must first draw or adopt a generation. Two empty disks
// may have held the only copies of a redemption, so the lowest-numbered empty replica voids all tickets.
func (r *Replica) finishMerge(wallTime time.Time) {
	var generations [store.ReplicaCount]uint64
	generations[r.Index] = r.State.Generation
	for _, peer := range r.peers {
		generations[peer.index] = peer.generation
	}
	var emptyIndexes []int
	var latestGeneration uint64
	for replicaIndex, generation := range generations {
		latestGeneration = max(latestGeneration, generation)
		if generation == 0 {
			emptyIndexes = append(emptyIndexes, replicaIndex)
		}
	}
	if len(emptyIndexes) == 1 && r.State.Generation == 0 && r.peers[0].generation != r.peers[1].generation {
		// The higher one may be void: its disk may have been erased since, and a slow clock then draws a lower one.
		r.repeatMerge(r.peers[0].index, r.peers[1].index)
		return
	}
	if len(emptyIndexes) >= 2 {
		if emptyIndexes[0] != r.Index {
			r.repeatMerge(emptyIndexes[0])
			return
		}
		latestGeneration = r.drawGeneration(wallTime, latestGeneration)
	}
	r.State.Generation = latestGeneration
	r.startCompaction() // Makes the merged records durable, in the same commit as the generation.
	r.continueCompaction(math.MaxInt)
	r.enterPhase(PhaseVoting)
}

// repeatMerge reads the records of some peers again, after a delay.
func (r *Replica) repeatMerge(peerIndexes ...int) {
	for _, peerIndex := range peerIndexes {
		r.resetPeer(peerIndex, r.mergeDelayTicks)
	}
	r.mergeDelayTicks = min(2*r.mergeDelayTicks, maxMergeDelayTicks)
}

// drawGeneration returns a generation above previous. The low half is random. The high half is at
// least the time, so that it also exceeds generations that survive only in backups.
func (r *Replica) drawGeneration(wallTime time.Time, previous uint64) uint64 {
	return max(previous>>32+1, uint64(uint32(wallTime.Unix())))<<32 | r.DrawRandom()>>32
}

package store

import (
	"fmt"
	"math"
	"time"
)

// A replica cannot tell whether its disk is old, so every start follows three rules:
//
//  1. It merges the records and watermarks of both peers before it votes, and serves its own disk to
//     them meanwhile.
//  2. It takes an incarnation above any that it or a peer has seen for it, and each peer makes that
//     durable before it serves the merge. Clients then reject grants of the earlier incarnation.
//  3. It forgets all claims, and takes none from a peer.
type recoveryPhase int

const (
	phaseQuerying recoveryPhase = iota // Reading the incarnations that the peers have seen.
	phaseMerging                       // Reading the peers' records under a new incarnation.
	phaseVoting                        // Answering calls, and polling the peers for a new generation.
)

// Peer timers count ticks, so clock steps do not affect them.
const (
	peerPollTicks  = int(100 * time.Millisecond / tickInterval)
	peerRetryTicks = int(500 * time.Millisecond / tickInterval)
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

func (r *replica) enterPhase(phase recoveryPhase) {
	r.phase = phase
	for offset := range r.peers {
		r.resetPeer((r.index+1+offset)%ReplicaCount, 0)
	}
}

func (r *replica) getPeer(peerIndex int) *peerProgress {
	return &r.peers[(peerIndex-r.index-1+ReplicaCount)%ReplicaCount]
}

// resetPeer restarts the exchange with a peer. The new request ID invalidates replies in flight.
func (r *replica) resetPeer(peerIndex, delayTicks int) {
	*r.getPeer(peerIndex) = peerProgress{index: peerIndex, requestID: r.drawRandom(), ticksUntilSend: delayTicks}
}

// handlePeerConnected repeats the outstanding request at the next tick.
func (r *replica) handlePeerConnected(peerIndex int) { r.getPeer(peerIndex).ticksUntilSend = 0 }

func (r *replica) pollPeers() {
	for offset := range r.peers {
		peer := &r.peers[offset]
		if peer.ticksUntilSend--; peer.ticksUntilSend <= 0 && !peer.isComplete {
			r.sendPeerRequest(peer)
		}
	}
}

func (r *replica) sendPeerRequest(peer *peerProgress) {
	request := peerRequest{senderIndex: r.index, id: peer.requestID, cursor: peer.cursor}
	if r.phase == phaseMerging {
		request.incarnation = r.state.incarnations[r.index]
	}
	peer.ticksUntilSend = peerRetryTicks
	r.sendToPeer(peer.index, encodePeerRequest(request))
}

func (r *replica) handlePeerRequest(request peerRequest) ([]byte, error) {
	if request.senderIndex >= ReplicaCount || request.senderIndex == r.index {
		return nil, fmt.Errorf("replica with index %d received a peer request from index %d: each replica needs its own index below %d", r.index, request.senderIndex, ReplicaCount)
	}
	reply := peerReply{senderIndex: r.index, requestID: request.id, startID: r.startID}
	if request.incarnation != 0 {
		r.raiseIncarnation(request.senderIndex, request.incarnation)
		reply.records, reply.nextCursor = r.table.appendPage(nil, request.cursor, r.limits.pageSize)
	}
	reply.state = r.state
	return encodePeerReply(reply), nil
}

func (r *replica) raiseIncarnation(replicaIndex int, incarnation uint64) {
	if incarnation <= r.state.incarnations[replicaIndex] {
		return
	}
	r.state.incarnations[replicaIndex] = incarnation
	if replicaIndex != r.index {
		// The peer has restarted, so the generation that it reported earlier may be void.
		r.resetPeer(replicaIndex, 0)
	} else if r.phase != phaseQuerying {
		// A delayed request from an aborted start has superseded this incarnation.
		r.table.clearClaims()
		r.enterPhase(phaseQuerying)
	}
}

func (r *replica) handlePeerReply(wallTime time.Time, peerIndex int, message []byte) error {
	body, err := parseReply(message, kindPeerReply, peerIndex)
	if err != nil {
		return err
	}
	reply, peer := decodePeerReply(body), r.getPeer(peerIndex)
	if reply.requestID != peer.requestID || peer.isComplete {
		return nil
	}
	for replicaIndex, incarnation := range reply.state.incarnations {
		r.raiseIncarnation(replicaIndex, incarnation)
	}
	switch {
	case reply.requestID != peer.requestID: // raiseIncarnation has reset the exchange.
	case r.phase == phaseVoting:
		// This replica has granted nothing in a newer generation, so it has nothing to recover.
		r.state.generation = max(r.state.generation, reply.state.generation)
		r.resetPeer(peerIndex, peerPollTicks)
	case r.phase == phaseQuerying:
		peer.isComplete = true
		if r.areBothPeersComplete() {
			r.state.incarnations[r.index]++
			r.enterPhase(phaseMerging)
		}
	case peer.cursor != 0 && reply.startID != peer.startID:
		r.resetPeer(peerIndex, 0) // All pages must come from one disk.
	default:
		r.mergePage(peer, reply)
		if r.areBothPeersComplete() {
			r.finishMerge(wallTime)
		}
	}
	return nil
}

func (r *replica) areBothPeersComplete() bool { return r.peers[0].isComplete && r.peers[1].isComplete }

func (r *replica) mergePage(peer *peerProgress, reply peerReply) {
	r.table.mergeRecords(reply.records)
	r.state.watermark = max(r.state.watermark, reply.state.watermark)
	peer.startID, peer.generation, peer.cursor = reply.startID, reply.state.generation, reply.nextCursor
	peer.isComplete = reply.nextCursor == 0
	if !peer.isComplete {
		peer.requestID = r.drawRandom()
		r.sendPeerRequest(peer)
	}
}

// finishMerge starts voting, unless another replica must first draw or adopt a generation. Two empty disks
// may have held the only copies of a redemption, so the lowest-numbered empty replica voids all tickets.
func (r *replica) finishMerge(wallTime time.Time) {
	var generations [ReplicaCount]uint64
	generations[r.index] = r.state.generation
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
	if len(emptyIndexes) == 1 && r.state.generation == 0 && r.peers[0].generation != r.peers[1].generation {
		// The higher one may be void: its disk may have been erased since, and a slow clock then draws a lower one.
		r.enterPhase(phaseMerging)
		return
	}
	if len(emptyIndexes) >= 2 {
		if emptyIndexes[0] != r.index {
			r.resetPeer(emptyIndexes[0], 0)
			return
		}
		latestGeneration = r.drawGeneration(wallTime, latestGeneration)
	}
	r.state.generation = latestGeneration
	r.startCompaction() // Makes the merged records durable, in the same commit as the generation.
	r.continueCompaction(math.MaxInt)
	r.enterPhase(phaseVoting)
}

// drawGeneration returns a generation above previous. The low half is random. The high half is at
// least the time, so that it also exceeds generations that survive only in backups.
func (r *replica) drawGeneration(wallTime time.Time, previous uint64) uint64 {
	return max(previous>>32+1, uint64(uint32(wallTime.Unix())))<<32 | r.drawRandom()>>32
}

package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/store/replica"
)

const quorumSize = 2

// grant is a call that one replica made durable.
type grant struct {
	*replica.HistoryEntry
	replicaIndex int
}

// deadline is a time on an observer's clock.
type deadline struct {
	run          *record.Run
	observerHost int
	time         time.Duration
}

// isCertainlyAfter reports whether the grant came after limit, for any offset that the clocks can have had.
func (r *regionStore) isCertainlyAfter(g grant, limit deadline) bool {
	if limit.run == nil {
		return false
	}
	timeZero := limit.run.FindStoreClock(limit.observerHost, r.hosts[g.replicaIndex], limit.time)
	return !timeZero.IsZero() && g.Time.After(timeZero.Add(limit.time))
}

// regionStore is the evidence from one region's replicas.
type regionStore struct {
	grants    map[ids.SessionID][]grant
	disks     [store.ReplicaCount]*replica.Snapshot // Nil if the directory does not exist.
	wasErased [store.ReplicaCount]bool
	hosts     [store.ReplicaCount]int
}

// readStores returns the evidence by region.
func readStores(runDirectory string, run *record.Run) (map[int]*regionStore, error) {
	stores := map[int]*regionStore{}
	for nodeIndex, node := range run.Nodes {
		if node.Role != "store" {
			continue
		}
		if node.Replica < 1 || node.Replica > store.ReplicaCount {
			return nil, fmt.Errorf("node %s is replica %d, expected 1 to %d", node.Name, node.Replica, store.ReplicaCount)
		}
		if stores[node.Region] == nil {
			stores[node.Region] = &regionStore{grants: map[ids.SessionID][]grant{}}
		}
		region, replicaIndex := stores[node.Region], node.Replica-1
		region.hosts[replicaIndex] = node.Host
		history, err := replica.ReadHistory(filepath.Join(runDirectory, node.HistoryFile))
		if err != nil {
			return nil, fmt.Errorf("read history of %s: %w", node.Name, err)
		}
		for index := range history {
			if entry := &history[index]; entry.Verdict.IsGrant() {
				region.grants[entry.Session] = append(region.grants[entry.Session], grant{entry, replicaIndex})
			}
		}
		region.wasErased[replicaIndex] = slices.ContainsFunc(run.Faults, func(fault record.Fault) bool {
			return fault.Kind == scenario.StoreKill && fault.Detail == scenario.DiskEmpty && slices.Contains(fault.Nodes, record.NodeIndex(nodeIndex))
		})
		region.disks[replicaIndex], err = replica.ReadSnapshot(filepath.Join(runDirectory, node.DataDirectory))
		if isExpected := region.wasErased[replicaIndex] && errors.Is(err, fs.ErrNotExist); err != nil && !isExpected {
			return nil, fmt.Errorf("read disk of %s: %w", node.Name, err)
		}
	}
	return stores, nil
}

// hasIssueQuorum reports whether two replicas stored window by limit.
func (r *regionStore) hasIssueQuorum(window record.TicketWindow, limit deadline) bool {
	var matches []grant
	for _, candidate := range r.grants[window.Session] {
		if candidate.ThroughEpoch < window.LastEpoch || candidate.Expiry < window.Expiry.Unix() ||
			candidate.ReplicaGeneration != window.StoreGeneration || r.isCertainlyAfter(candidate, limit) {
			continue
		}
		if slices.ContainsFunc(matches, func(match grant) bool { return match.replicaIndex != candidate.replicaIndex }) {
			return true
		}
		matches = append(matches, candidate)
	}
	return false
}

// findRedemptionQuorums returns, for each claim that won the ticket by limit, a grant of its quorum. The zero
// deadline is no limit.
func (r *regionStore) findRedemptionQuorums(ticket sessionEpoch, limit deadline) map[uint64]*replica.HistoryEntry {
	quorums := map[uint64]*replica.HistoryEntry{}
	grants := slices.DeleteFunc(slices.Clone(r.grants[ticket.session]), func(g grant) bool {
		return !g.IsRedemption() || g.Epoch != ticket.epoch || r.isCertainlyAfter(g, limit)
	})
	for index, second := range grants {
		for _, first := range grants[:index] {
			isConsistent := first.Incarnations[first.replicaIndex] == second.Incarnations[first.replicaIndex] &&
				first.Incarnations[second.replicaIndex] == second.Incarnations[second.replicaIndex]
			isConfirmed := first.Verdict == protocol.VerdictGranted || second.Verdict == protocol.VerdictGranted
			if first.Claim == second.Claim && first.replicaIndex != second.replicaIndex && isConsistent && isConfirmed && quorums[second.Claim] == nil {
				quorums[second.Claim] = second.HistoryEntry
			}
		}
	}
	return quorums
}

// isOnQuorumOfDisks reports whether two final disks hold at least expected, or a watermark that
// covers it. An erased disk is excused unless it has recovered into the same generation.
func (r *regionStore) isOnQuorumOfDisks(session ids.SessionID, generation uint64, expected protocol.Record) bool {
	diskCount := 0
	for replicaIndex, disk := range r.disks {
		if r.wasErased[replicaIndex] && (disk == nil || disk.GetGeneration() != generation) {
			diskCount++
		} else if disk != nil {
			actual := disk.GetRecord(session)
			if actual.IssuedEpoch >= expected.IssuedEpoch && actual.RedeemedEpoch >= expected.RedeemedEpoch || disk.GetWatermark() >= expected.Expiry {
				diskCount++
			}
		}
	}
	return diskCount >= quorumSize
}

package replicated

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"
)

// sourceState is what a node reports about its own set.
type sourceState struct {
	IsSynchronized bool `json:"is_synchronized"`
	// HasCompleteLog means that the node started from the log of a synchronized set.
	HasCompleteLog bool `json:"has_complete_log"`
	// IsCopyingPeers means that a store has not asked all peers since its start, or expects a push of a member.
	IsCopyingPeers bool `json:"is_copying_peers,omitempty"`
	// HasStoreQuorum means that the node has copied a quorum of its stores within overdueDelay.
	HasStoreQuorum bool `json:"has_store_quorum,omitempty"`
	// Digest is the node's Log.digest. It is nil in the zero value.
	Digest *uint64 `json:"digest,omitempty"`
	// Time is the node's wall time.
	Time time.Time `json:"time,omitzero"`
	// HoldDuration is how long the node held the poll before it read its set and its clock.
	HoldDuration time.Duration `json:"hold_ns,omitempty"`
	// The node read both between minReadTime and receiveTime, on the caller's monotonic clock.
	minReadTime, receiveTime time.Time
	instance                 string
}

func (l *Log[K, E]) sourceState() sourceState {
	return sourceState{
		IsSynchronized: l.IsSynchronized(),
		HasCompleteLog: l.file != nil && l.file.wasComplete,
		IsCopyingPeers: l.isCopyingPeers(),
		HasStoreQuorum: time.Since(l.quorumTime.load()) < overdueDelay,
		Time:           l.options.GetWallTime(),
	}
}

// sourceTable holds the state of each node whose whole set has been copied, by address.
type sourceTable struct {
	states sync.Map
	// failures holds the pollFailure of each node whose latest poll has failed.
	failures sync.Map
}

type pollFailure struct {
	time time.Time
	// isRefused means that the node's host has answered, so the failure is not that of a stalled connection.
	isRefused bool
}

func (t *sourceTable) removeSources() {
	t.states.Clear()
	t.failures.Clear()
}

func (t *sourceTable) recordPoll(address string, state sourceState, isLast bool, err error) {
	if err != nil {
		t.states.Delete(address)
		t.failures.Store(address, pollFailure{time.Now(), errors.Is(err, syscall.ECONNREFUSED)})
		return
	}
	t.failures.Delete(address)
	if isLast {
		t.states.Store(address, state)
	}
}

// omitFailedSources returns the addresses whose latest poll has not failed.
func (t *sourceTable) omitFailedSources(addresses []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		_, hasFailed := t.failures.Load(address)
		return hasFailed
	})
}

// findBestSource returns the index of a copied node in addresses, if possible of one with a store quorum, or -1.
func (t *sourceTable) findBestSource(addresses []string) int {
	bestIndex := -1
	for index, address := range addresses {
		if value, found := t.states.Load(address); found && (bestIndex < 0 || value.(sourceState).HasStoreQuorum) {
			bestIndex = index
		}
	}
	return bestIndex
}

type sourceCounts struct{ copied, synchronized, completeLog, copyingPeers, withStoreQuorum, failed, refused int }

func (t *sourceTable) countSources() sourceCounts { return t.countSourcesSince(time.Time{}) }

// countSourcesSince counts the nodes whose sets were read, or whose polls failed, at or after minTime.
func (t *sourceTable) countSourcesSince(minTime time.Time) (counts sourceCounts) {
	for _, value := range t.states.Range {
		state := value.(sourceState)
		if state.minReadTime.Before(minTime) {
			continue
		}
		counts.copied++
		if state.IsSynchronized {
			counts.synchronized++
		}
		if state.HasCompleteLog {
			counts.completeLog++
		}
		if state.IsCopyingPeers {
			counts.copyingPeers++
		}
		if state.HasStoreQuorum {
			counts.withStoreQuorum++
		}
	}
	for _, value := range t.failures.Range {
		if failure := value.(pollFailure); !failure.time.Before(minTime) {
			counts.failed++
			if failure.isRefused {
				counts.refused++
			}
		}
	}
	return counts
}

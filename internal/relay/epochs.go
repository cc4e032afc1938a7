package relay

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/membership"
	"github.com/liverelay/liverelay/internal/wire"
)

// epochRegistry finds a session's connections on all shards, so that a newer epoch can stop them. That
// saves bandwidth and slots; safety rests on each epoch having its own keys.
type epochRegistry struct {
	mutex    sync.Mutex
	sessions map[wire.SessionID][]*session
}

func (e *epochRegistry) addSession(added *session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.sessions == nil {
		e.sessions = map[wire.SessionID][]*session{}
	}
	e.sessions[added.id] = append(e.sessions[added.id], added)
}

func (e *epochRegistry) removeSession(removed *session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if remaining := slices.DeleteFunc(e.sessions[removed.id], func(other *session) bool { return other == removed }); len(remaining) > 0 {
		e.sessions[removed.id] = remaining
	} else {
		delete(e.sessions, removed.id)
	}
}

func (e *epochRegistry) stopEarlierEpochs(id wire.SessionID, epoch wire.Epoch, reason wire.Status) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, session := range e.sessions[id] {
		if session.epoch < epoch {
			session.shard.postTask(func(now time.Time) { session.close(now, reason) })
		}
	}
}

// announceEpoch stops the session's earlier epochs here and at previousRelays.
func (r *Relay) announceEpoch(id wire.SessionID, epoch wire.Epoch, previousRelays []wire.RelayID) {
	r.epochs.stopEarlierEpochs(id, epoch, wire.StatusOK)
	payload := binary.BigEndian.AppendUint32(id[:], uint32(epoch))
	for _, relay := range previousRelays {
		r.options.Members.SendMessage(relay, membership.KindEpochStarted, payload)
	}
}

func (e *epochRegistry) handleEpochStarted(payload []byte) {
	const idSize = len(wire.SessionID{})
	if len(payload) == idSize+4 {
		e.stopEarlierEpochs(wire.SessionID(payload), wire.Epoch(binary.BigEndian.Uint32(payload[idSize:])), wire.StatusOK)
	}
}

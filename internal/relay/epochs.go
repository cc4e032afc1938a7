package relay

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
)

// epochRegistry finds a session's connections on all shards, so that a newer epoch can stop them. That
// saves bandwidth and slots; safety rests on each epoch having its own keys.
type epochRegistry struct {
	mutex    sync.Mutex
	sessions map[control.SessionID][]*session
}

func (e *epochRegistry) addSession(added *session) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.sessions == nil {
		e.sessions = map[control.SessionID][]*session{}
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

// visitEarlierEpochs calls visit on the shard of each connection of session id below epoch.
func (e *epochRegistry) visitEarlierEpochs(id control.SessionID, epoch control.Epoch, visit func(time.Time, *session)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, session := range e.sessions[id] {
		if session.epoch < epoch {
			session.shard.postTask(func(now time.Time) { visit(now, session) })
		}
	}
}

func (e *epochRegistry) stopEarlierEpochs(id control.SessionID, epoch control.Epoch, reason control.Status) {
	e.visitEarlierEpochs(id, epoch, func(now time.Time, earlier *session) { earlier.close(now, reason) })
}

// epochStage is how far a resume has got.
type epochStage byte

const (
	// epochRedeemed only stops media to a silent viewer. The viewer may never get the reply, or may have
	// abandoned the resume, and can then still restart its earlier epoch.
	epochRedeemed epochStage = iota
	// epochConfirmed follows the client's Finished, and closes the earlier epochs.
	epochConfirmed
)

// announceEpoch informs the session's earlier epochs here and at previousRelays.
func (r *Relay) announceEpoch(id control.SessionID, epoch control.Epoch, stage epochStage, previousRelays []control.RelayID) {
	payload := append(binary.BigEndian.AppendUint32(id[:], uint32(epoch)), byte(stage))
	r.epochs.handleEpochStarted(payload)
	for _, relay := range previousRelays {
		r.options.Members.SendMessage(relay, membership.KindEpochStarted, payload)
	}
}

func (e *epochRegistry) handleEpochStarted(payload []byte) {
	const idSize = len(control.SessionID{})
	if len(payload) != idSize+5 {
		return
	}
	stage := epochStage(payload[idSize+4])
	e.visitEarlierEpochs(control.SessionID(payload), control.Epoch(binary.BigEndian.Uint32(payload[idSize:])), func(now time.Time, earlier *session) {
		if stage == epochConfirmed {
			earlier.close(now, control.StatusOK)
		} else if connection, isSDK := earlier.peer.(*connection); isSDK {
			connection.isSuperseded = true
		}
	})
}

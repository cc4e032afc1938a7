package membership

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

const (
	// LoadGossipInterval is the time between two rounds, in each of which a node sends its recently
	// changed entries to one random member.
	LoadGossipInterval = 100 * time.Millisecond
	// loadRoundCount is how many rounds repeat a changed entry. A member misses the change with
	// probability e^-12, and then gets it from memberlist's periodic state exchange.
	loadRoundCount = 12
	// An entry is a relay ID (8 bytes), a version (4) and a viewer count (4).
	loadEntrySize = 16
)

// LoadTable holds each member's latest known viewer count. It does no I/O, and is not safe for
// concurrent use.
type LoadTable struct {
	selfID  ids.RelayID
	entries map[ids.RelayID]*loadEntry
}

type loadEntry struct {
	version, viewerCount uint32
	remainingRounds      int
}

// NewLoadTable returns the table of the node selfID.
func NewLoadTable(selfID ids.RelayID) *LoadTable {
	return &LoadTable{selfID: selfID, entries: map[ids.RelayID]*loadEntry{selfID: {}}}
}

// AddMember makes the table accept entries for id.
func (t *LoadTable) AddMember(id ids.RelayID) {
	if t.entries[id] == nil {
		t.entries[id] = &loadEntry{}
	}
}

// RemoveMember forgets another member.
func (t *LoadTable) RemoveMember(id ids.RelayID) { delete(t.entries, id) }

// SetViewerCount sets the local node's count, and reports whether it changed.
func (t *LoadTable) SetViewerCount(viewerCount int) bool {
	self := t.entries[t.selfID]
	if int(self.viewerCount) == viewerCount {
		return false
	}
	*self = loadEntry{self.version + 1, uint32(viewerCount), loadRoundCount}
	return true
}

// ApplyCounts returns a copy of snapshot with the table's viewer counts.
func (t *LoadTable) ApplyCounts(snapshot *Snapshot) *Snapshot {
	members := slices.Clone(snapshot.Members)
	for index := range members {
		if entry := t.entries[members[index].ID]; entry != nil {
			members[index].ViewerCount = int(entry.viewerCount)
		}
	}
	return &Snapshot{Members: members, TopologyVersion: snapshot.TopologyVersion}
}

// TakeRound returns the payloads of one round: none if no count has changed recently.
func (t *LoadTable) TakeRound() [][]byte {
	var encoded []byte
	for id, entry := range t.entries {
		if entry.remainingRounds > 0 {
			entry.remainingRounds--
			encoded = appendLoadEntry(encoded, id, entry)
		}
	}
	return slices.Collect(slices.Chunk(encoded, MaxPayloadSize/loadEntrySize*loadEntrySize))
}

func (t *LoadTable) encodeAll() (encoded []byte) {
	for id, entry := range t.entries {
		encoded = appendLoadEntry(encoded, id, entry)
	}
	return encoded
}

func appendLoadEntry(dst []byte, id ids.RelayID, entry *loadEntry) []byte {
	dst = binary.BigEndian.AppendUint64(dst, uint64(id))
	dst = binary.BigEndian.AppendUint32(dst, entry.version)
	return binary.BigEndian.AppendUint32(dst, entry.viewerCount)
}

// MergePayload takes the newer entries of payload, and reports whether there were any.
func (t *LoadTable) MergePayload(payload []byte) (changed bool) {
	for ; len(payload) >= loadEntrySize; payload = payload[loadEntrySize:] {
		id := ids.RelayID(binary.BigEndian.Uint64(payload))
		received := loadEntry{binary.BigEndian.Uint32(payload[8:]), binary.BigEndian.Uint32(payload[12:]), loadRoundCount}
		switch entry := t.entries[id]; {
		case entry == nil || received.version < entry.version:
		case id == t.selfID:
			if received.version > entry.version || received.viewerCount != entry.viewerCount {
				// The entry dates from before this node's restart: supersede it.
				entry.version, entry.remainingRounds = received.version+1, loadRoundCount
			}
		case received.version > entry.version:
			*entry, changed = received, true
		}
	}
	return changed
}

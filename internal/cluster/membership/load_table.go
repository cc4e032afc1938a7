package membership

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/ids"
)

const (
	// LoadGossipInterval is the time between two rounds, in each of which a node sends its recently
	// changed entries to one random member.
	LoadGossipInterval = 100 * time.Millisecond
	// loadRoundCount is how many rounds repeat a changed entry. A member misses the change with
	// probability e^-12, and then gets it from memberlist's periodic state exchange.
	loadRoundCount = 12
	// An entry is a key (8 bytes), a version (4) and a value (4).
	loadEntrySize = 16
)

// loadField selects one of a member's entries. A node ignores the fields that it does not know.
type loadField uint64

const (
	fieldViewerCount loadField = iota
	// fieldAvailability has the state in its high 2 bits, then the reason in 6, and the measured capacity in 24.
	fieldAvailability
	fieldCutOffShows
	loadFieldCount
)

const maxGossipedCapacity = 1<<24 - 1

// loadKey is a relay ID whose high 2 bits are XORed with a loadField.
type loadKey uint64

func (f loadField) key(id ids.RelayID) loadKey { return loadKey(id) ^ loadKey(f)<<62 }

func (k loadKey) belongsTo(id ids.RelayID) bool { return (k^loadKey(id))<<2 == 0 }

// LoadTable holds each member's latest known viewer count and availability. It does no I/O, and is not safe for
// concurrent use.
type LoadTable struct {
	selfID  ids.RelayID
	entries map[loadKey]*loadEntry
}

type loadEntry struct {
	version, value  uint32
	remainingRounds int
}

// NewLoadTable returns the table of the node selfID.
func NewLoadTable(selfID ids.RelayID) *LoadTable {
	table := &LoadTable{selfID: selfID, entries: map[loadKey]*loadEntry{}}
	table.AddMember(selfID)
	return table
}

// AddMember makes the table accept entries for id.
func (t *LoadTable) AddMember(id ids.RelayID) {
	for field := range loadFieldCount {
		if t.entries[field.key(id)] == nil {
			t.entries[field.key(id)] = &loadEntry{}
		}
	}
}

// RemoveMember forgets another member.
func (t *LoadTable) RemoveMember(id ids.RelayID) {
	for field := range loadFieldCount {
		delete(t.entries, field.key(id))
	}
}

// SetViewerCount sets the local node's count, and reports whether it changed.
func (t *LoadTable) SetViewerCount(viewerCount int) bool {
	return t.setField(fieldViewerCount, uint32(viewerCount))
}

// SetAvailability sets the local node's availability, and reports whether it changed.
func (t *LoadTable) SetAvailability(value availability.Value) bool {
	encoded := uint32(value.State)<<30 | uint32(value.Reason)<<24 |
		uint32(min(value.MeasuredCapacity, maxGossipedCapacity))
	hasChanged := t.setField(fieldAvailability, encoded)
	return t.setField(fieldCutOffShows, uint32(value.CutOffShows)) || hasChanged
}

func (t *LoadTable) setField(field loadField, value uint32) (hasChanged bool) {
	self := t.entries[field.key(t.selfID)]
	if self.value == value {
		return false
	}
	*self = loadEntry{self.version + 1, value, loadRoundCount}
	return true
}

// ApplyCounts returns a copy of snapshot with the table's viewer counts and availability.
func (t *LoadTable) ApplyCounts(snapshot *Snapshot) *Snapshot {
	members := slices.Clone(snapshot.Members)
	for index := range members {
		member := &members[index]
		count := t.entries[fieldViewerCount.key(member.ID)]
		if count == nil {
			continue
		}
		member.ViewerCount = int(count.value)
		// After a rollback, the entries of the newer version remain.
		if member.ReportsAvailability {
			encoded := t.entries[fieldAvailability.key(member.ID)].value
			member.Availability = availability.Value{
				State:            availability.State(encoded >> 30),
				Reason:           availability.Reason(encoded >> 24 & 0x3F),
				MeasuredCapacity: int(encoded & maxGossipedCapacity),
				CutOffShows:      availability.ShowFilter(t.entries[fieldCutOffShows.key(member.ID)].value),
			}
		}
	}
	return &Snapshot{Members: members, TopologyVersion: snapshot.TopologyVersion}
}

// TakeRound returns the payloads of one round: none if no entry has changed recently.
func (t *LoadTable) TakeRound() [][]byte {
	var encoded []byte
	for key, entry := range t.entries {
		if entry.remainingRounds > 0 {
			entry.remainingRounds--
			encoded = appendLoadEntry(encoded, key, entry)
		}
	}
	return slices.Collect(slices.Chunk(encoded, MaxPayloadSize/loadEntrySize*loadEntrySize))
}

func (t *LoadTable) encodeAll() (encoded []byte) {
	for key, entry := range t.entries {
		encoded = appendLoadEntry(encoded, key, entry)
	}
	return encoded
}

func appendLoadEntry(dst []byte, key loadKey, entry *loadEntry) []byte {
	dst = binary.BigEndian.AppendUint64(dst, uint64(key))
	dst = binary.BigEndian.AppendUint32(dst, entry.version)
	return binary.BigEndian.AppendUint32(dst, entry.value)
}

// MergePayload takes the newer entries of payload, and reports whether there were any.
func (t *LoadTable) MergePayload(payload []byte) (changed bool) {
	for ; len(payload) >= loadEntrySize; payload = payload[loadEntrySize:] {
		key := loadKey(binary.BigEndian.Uint64(payload))
		received := loadEntry{
			binary.BigEndian.Uint32(payload[8:]), binary.BigEndian.Uint32(payload[12:]), loadRoundCount,
		}
		switch entry := t.entries[key]; {
		case entry == nil || received.version < entry.version:
		case key.belongsTo(t.selfID):
			if received.version > entry.version || received.value != entry.value {
				// The entry dates from before this node's restart: supersede it.
				entry.version, entry.remainingRounds = received.version+1, loadRoundCount
			}
		case received.version > entry.version:
			*entry, changed = received, true
		}
	}
	return changed
}

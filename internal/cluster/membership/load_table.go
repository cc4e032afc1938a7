package membership

import (
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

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
	// An entry is a relay ID (8 bytes), a field (1), a version (4), and a value after its size (1).
	loadEntryOverhead = 14
)

// loadField selects one of a member's entries. A node ignores the fields that it does not know.
type loadField uint8

const (
	// The counts are unsigned varints.
	fieldViewerCount loadField = iota
	fieldPublisherCount
	fieldPublisherCapacity
	// fieldAvailability has the state, the reason, and the measured capacity as a varint.
	fieldAvailability
	fieldCutOffShows
	// fieldLag is in milliseconds.
	fieldLag
	loadFieldCount
)

// LoadTable holds each member's latest known counts and availability. It does no I/O, and is not safe for
// concurrent use.
type LoadTable struct {
	selfID  ids.RelayID
	members map[ids.RelayID]*[loadFieldCount]loadEntry
}

type loadEntry struct {
	version         uint32
	value           string
	remainingRounds int
}

// NewLoadTable returns the table of the node selfID.
func NewLoadTable(selfID ids.RelayID) *LoadTable {
	table := &LoadTable{selfID: selfID, members: map[ids.RelayID]*[loadFieldCount]loadEntry{}}
	table.AddMember(selfID)
	return table
}

// AddMember makes the table accept entries for id.
func (t *LoadTable) AddMember(id ids.RelayID) {
	if t.members[id] == nil {
		t.members[id] = new([loadFieldCount]loadEntry)
	}
}

// RemoveMember forgets another member.
func (t *LoadTable) RemoveMember(id ids.RelayID) { delete(t.members, id) }

// SetLoad sets the local node's entries, and reports whether any has changed.
func (t *LoadTable) SetLoad(load Load) (hasChanged bool) {
	value, encodedAvailability := load.Availability, ""
	if value.CutOffShows = ""; value != (availability.Value{}) {
		encodedAvailability = string([]byte{byte(value.State), byte(value.Reason)}) + encodeCount(value.MeasuredCapacity)
	}
	for field, value := range [loadFieldCount]string{
		encodeCount(load.ViewerCount), encodeCount(load.PublisherCount), encodeCount(load.PublisherCapacity),
		encodedAvailability, string(load.Availability.CutOffShows), encodeCount(int(load.Lag.Milliseconds())),
	} {
		if entry := &t.members[t.selfID][field]; entry.value != value {
			*entry, hasChanged = loadEntry{entry.version + 1, value, loadRoundCount}, true
		}
	}
	return hasChanged
}

// encodeCount returns the empty string for 0, which is each entry's initial value.
func encodeCount(count int) string {
	if count == 0 {
		return ""
	}
	return string(binary.AppendUvarint(nil, uint64(count)))
}

func decodeCount(value string) int {
	count, _ := binary.Uvarint([]byte(value))
	return int(uint32(count))
}

// ApplyCounts returns a copy of snapshot with the table's loads.
func (t *LoadTable) ApplyCounts(snapshot *Snapshot) *Snapshot {
	members := slices.Clone(snapshot.Members)
	for index := range members {
		entries := t.members[members[index].ID]
		if entries == nil {
			continue
		}
		load := Load{
			ViewerCount: decodeCount(entries[fieldViewerCount].value), PublisherCount: decodeCount(entries[fieldPublisherCount].value),
			PublisherCapacity: decodeCount(entries[fieldPublisherCapacity].value),
			Lag:               time.Duration(decodeCount(entries[fieldLag].value)) * time.Millisecond,
		}
		if value := entries[fieldAvailability].value; len(value) >= 2 {
			load.Availability = availability.Value{
				State:  min(availability.State(value[0]), availability.Evacuating),
				Reason: availability.Reason(value[1]), MeasuredCapacity: decodeCount(value[2:]),
			}
		}
		load.Availability.CutOffShows = availability.ShowSet(entries[fieldCutOffShows].value)
		members[index].Load = load
	}
	markSlowRelays(members)
	return &Snapshot{Members: members, TopologyVersion: snapshot.TopologyVersion}
}

// ComputeSlowLag returns the Lag from which a relay among members is slow.
func ComputeSlowLag(members []Member) time.Duration {
	lags := make([]time.Duration, 0, len(members))
	for index := range members {
		if members[index].IsServingRelay() {
			lags = append(lags, members[index].Lag)
		}
	}
	return availability.ComputeSlowLag(lags)
}

// markSlowRelays sets IsSlow of all members.
func markSlowRelays(members []Member) {
	slowLag := ComputeSlowLag(members)
	for index := range members {
		members[index].IsSlow = members[index].Lag >= slowLag
	}
}

// TakeRound returns the payloads of one round: none if no entry has changed recently.
func (t *LoadTable) TakeRound() (payloads [][]byte) {
	for id, entries := range t.members {
		for field := range entries {
			entry := &entries[field]
			if entry.remainingRounds == 0 {
				continue
			}
			entry.remainingRounds--
			if len(payloads) == 0 || len(payloads[len(payloads)-1])+loadEntryOverhead+len(entry.value) > MaxPayloadSize {
				payloads = append(payloads, make([]byte, 0, MaxPayloadSize))
			}
			payloads[len(payloads)-1] = appendLoadEntry(payloads[len(payloads)-1], id, field, entry)
		}
	}
	return payloads
}

func (t *LoadTable) encodeAll() (encoded []byte) {
	for id, entries := range t.members {
		for field := range entries {
			if entries[field].version > 0 {
				encoded = appendLoadEntry(encoded, id, field, &entries[field])
			}
		}
	}
	return encoded
}

func (t *LoadTable) encodeOwnEntry(field loadField) []byte {
	return appendLoadEntry(nil, t.selfID, int(field), &t.members[t.selfID][field])
}

func appendLoadEntry(dst []byte, id ids.RelayID, field int, entry *loadEntry) []byte {
	dst = append(binary.BigEndian.AppendUint64(dst, uint64(id)), byte(field))
	dst = append(binary.BigEndian.AppendUint32(dst, entry.version), byte(len(entry.value)))
	return append(dst, entry.value...)
}

// MergePayload takes the newer entries of payload, and reports whether there were any.
func (t *LoadTable) MergePayload(payload []byte) (changed bool) {
	input := cryptobyte.String(payload)
	var id uint64
	var field uint8
	var version uint32
	var value cryptobyte.String
	for input.ReadUint64(&id) && input.ReadUint8(&field) && input.ReadUint32(&version) && input.ReadUint8LengthPrefixed(&value) {
		entries := t.members[ids.RelayID(id)]
		if entries == nil || loadField(field) >= loadFieldCount {
			continue
		}
		switch entry := &entries[field]; {
		case version < entry.version:
		case ids.RelayID(id) == t.selfID:
			if version > entry.version || string(value) != entry.value {
				// The entry dates from before this node's restart: supersede it.
				entry.version, entry.remainingRounds = version+1, loadRoundCount
			}
		case version > entry.version:
			*entry, changed = loadEntry{version, string(value), loadRoundCount}, true
		}
	}
	return changed
}

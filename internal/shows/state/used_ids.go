package state

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/support/prefetch"
)

const (
	// An ID is remembered until idRetention after its post if there is room, and for minIDRetention after its cue's
	// removal in any case.
	idRetention    = int64(cue.MaxLifetime / 1000)
	minIDRetention = 30 * minute
	// A slot has the ID's hash (8 bytes), the content's hash (4), and the expiry in units of expiryUnit after the
	// table's StartTime (2).
	slotSize     = 14
	expiryUnit   = 2 * second
	minSlotCount = 1 << 8
	maxSlotCount = 1 << 20
	// maxTableCount tables take 235 MB. All but the newest are full, and hold 30 minutes of 6,500 cues a second.
	maxTableCount  = 16
	maxUsedIDCount = (maxTableCount - 1) * maxSlotCount * 3 / 4
)

// usedIDs is a series of hash tables, oldest first. Only the last one changes, so a snapshot shares the others, and a
// table is dropped as a whole. They hold no pointers for the garbage collector to follow.
type usedIDs []idTable

// idTable uses linear probing, and is full at three quarters of its slots.
type idTable struct {
	Slots []byte `cbor:"1,keyasint"`
	Count int    `cbor:"2,keyasint"`
	// StartTime and EndTime are those of the first and the latest addition.
	StartTime int64 `cbor:"3,keyasint"`
	EndTime   int64 `cbor:"4,keyasint"`
}

// hashID is never 0, which marks a free slot. At 5,000 cues a second, two IDs collide about once in five years.
func hashID(show, id string) uint64 { return max(1, xxhash.Sum64String(show+" "+id)) }

func (t *idTable) isFull() bool { return t.Count >= len(t.Slots)/slotSize*3/4 }

func (t *idTable) getSlot(index uint64) []byte {
	return t.Slots[index&uint64(len(t.Slots)/slotSize-1)*slotSize:][:slotSize]
}

// findSlot returns the slot that has hash, or else a free one.
func (t *idTable) findSlot(hash uint64) (slot []byte, found bool) {
	for index := hash; ; index++ {
		slot = t.getSlot(index)
		if stored := binary.LittleEndian.Uint64(slot); stored == hash || stored == 0 {
			return slot, stored == hash
		}
	}
}

func (u usedIDs) find(now int64, hash uint64) (content uint32, found bool) {
	for index := range u {
		prefetch.Load(&u[index].getSlot(hash)[0])
	}
	for index := range u {
		slot, found := u[index].findSlot(hash)
		if found && now < u[index].StartTime+int64(binary.LittleEndian.Uint16(slot[12:]))*expiryUnit {
			return binary.LittleEndian.Uint32(slot[8:]), true
		}
	}
	return 0, false
}

func (u *usedIDs) add(now int64, hash uint64, content uint32, postTime int64) {
	if len(*u) == 0 {
		u.addTable(now, minSlotCount)
	} else if last := &(*u)[len(*u)-1]; last.isFull() || now-last.StartTime >= idRetention {
		slotCount := minSlotCount
		for slotCount < min(8*last.Count, maxSlotCount) {
			slotCount *= 2
		}
		u.addTable(now, slotCount)
	}
	last := &(*u)[len(*u)-1]
	slot, _ := last.findSlot(hash)
	expiry := max(min(postTime, now)+idRetention, now+minIDRetention)
	binary.LittleEndian.PutUint64(slot, hash)
	binary.LittleEndian.PutUint32(slot[8:], content)
	binary.LittleEndian.PutUint16(slot[12:], uint16((expiry-last.StartTime+expiryUnit-1)/expiryUnit))
	last.Count, last.EndTime = last.Count+1, now
}

func (u *usedIDs) addTable(now int64, slotCount int) {
	*u = append(*u, idTable{Slots: make([]byte, slotCount*slotSize), StartTime: now, EndTime: now})
	u.dropExpiredTables(now)
}

func (u usedIDs) isOverLimit() bool {
	size := 0
	for _, table := range u {
		size += len(table.Slots)
	}
	return size > maxTableCount*maxSlotCount*slotSize
}

// hasRoom reports whether new IDs may be accepted. The removal of an accepted cue adds its ID in any case.
func (u *usedIDs) hasRoom(now int64) bool {
	u.dropExpiredTables(now)
	return !u.isOverLimit()
}

func (u usedIDs) hasExpiredTable(now int64) bool {
	return len(u) > 0 && (now-u[0].EndTime >= idRetention || now-u[0].EndTime >= minIDRetention && u.isOverLimit())
}

func (u *usedIDs) dropExpiredTables(now int64) {
	for u.hasExpiredTable(now) {
		*u = slices.Delete(*u, 0, 1)
	}
}

func (u usedIDs) clone() usedIDs {
	if u = slices.Clone(u); len(u) > 0 {
		u[len(u)-1].Slots = slices.Clone(u[len(u)-1].Slots)
	}
	return u
}

package route

import (
	"fmt"
	"maps"
	"time"
)

// sequenceVector holds the sequence up to which a node has each origin's changes.
type sequenceVector map[OriginID]uint64

// batch is all that its sender has, and its receiver may lack. It is applied as a whole.
type batch struct {
	Origins []originUpdate
	Routes  []routeUpdate
}

type originUpdate struct {
	ID             OriginID
	Sequence       uint64
	Silence, Delay time.Duration
	// Description is nil if the receiver has it.
	Description *Origin
}

// routeUpdate has an Announcement without its Origin.
type routeUpdate struct {
	Announcement Announcement
	OriginID     OriginID
}

// peer is a table's state for one link. Table.mutex guards it.
type peer struct {
	// sequences is what the other node has, or will have after the batches that were sent.
	sequences      sequenceVector
	changedOrigins map[OriginID]struct{}
	changedShows   map[string]struct{}
	// hasChanges has an item after each addition to changedShows.
	hasChanges chan struct{}
}

func (p *peer) addChange(entry *Entry) {
	if entry.Sequence > p.sequences[entry.Origin.ID] {
		p.changedShows[entry.Show] = struct{}{}
		select {
		case p.hasChanges <- struct{}{}:
		default:
		}
	}
}

func (t *Table) listSequences() sequenceVector {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	sequences := make(sequenceVector, len(t.origins))
	for id, origin := range t.origins {
		sequences[id] = origin.sequence
	}
	return sequences
}

// addPeer returns a peer whose first batch is the part of the table that exceeds sequences.
func (t *Table) addPeer(sequences sequenceVector) *peer {
	added := &peer{sequenceVector{}, map[OriginID]struct{}{}, map[string]struct{}{}, make(chan struct{}, 1)}
	maps.Copy(added.sequences, sequences)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := range t.origins {
		added.changedOrigins[id] = struct{}{}
	}
	for _, entry := range t.entries {
		added.addChange(entry)
	}
	t.peers[added] = struct{}{}
	return added
}

func (t *Table) removePeer(removed *peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.peers, removed)
}

// takeBatch returns what has changed since the previous batch for receiver.
func (t *Table) takeBatch(now time.Time, receiver *peer) (taken batch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for show := range receiver.changedShows {
		if entry := t.entries[show]; entry != nil && entry.Sequence > receiver.sequences[entry.Origin.ID] {
			update := routeUpdate{entry.MakeAnnouncement(now), entry.Origin.ID}
			update.Announcement.Origin = nil
			taken.Routes = append(taken.Routes, update)
		}
	}
	if len(receiver.changedShows) > 0 {
		receiver.changedShows = map[string]struct{}{} // A cleared map would keep the size of the first batch.
	}
	for id := range receiver.changedOrigins {
		if origin, sequence := t.origins[id], receiver.sequences[id]; origin != nil && origin.sequence > sequence {
			update := originUpdate{ID: id, Sequence: origin.sequence, Silence: now.Sub(origin.aliveTime), Delay: origin.delay}
			if sequence == 0 {
				update.Description = origin.Origin
			}
			taken.Origins = append(taken.Origins, update)
			receiver.sequences[id] = origin.sequence
		}
	}
	clear(receiver.changedOrigins)
	return taken
}

// applyBatch fails if sender assumes an origin that this table has just forgotten. A new link then repairs that.
func (t *Table) applyBatch(now time.Time, sender *peer, received *batch) error {
	changedShows, subscribers, err := t.mergeBatch(now, sender, received)
	if len(changedShows) > 0 {
		for _, notify := range subscribers {
			notify(changedShows)
		}
	}
	return err
}

func (t *Table) mergeBatch(now time.Time, sender *peer, received *batch) (changedShows []string, _ []func([]string), _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, update := range received.Origins {
		if t.origins[update.ID] == nil && (update.Description == nil || update.Description.ID != update.ID) {
			return nil, nil, fmt.Errorf("batch has no description of origin %016x", update.ID)
		}
	}
	for _, update := range received.Origins {
		sender.sequences[update.ID] = max(sender.sequences[update.ID], update.Sequence)
		if t.origins[update.ID] == nil {
			t.origins[update.ID] = &originState{Origin: update.Description}
		}
		if origin := t.origins[update.ID]; update.Sequence > origin.sequence {
			origin.delay = update.Delay
			t.advanceOrigin(origin, update.Sequence, now.Add(-update.Silence))
		}
	}
	for _, update := range received.Routes {
		entry := update.Announcement.MakeEntry(now)
		if origin := t.origins[update.OriginID]; origin != nil {
			if entry.Origin = origin.Origin; t.mergeEntry(entry) {
				changedShows = append(changedShows, entry.Show)
			}
		}
	}
	return changedShows, t.subscribers, nil
}

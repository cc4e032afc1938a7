package audit

import (
	"slices"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// checkIndexes looks for a repeated (key, SSRC, index) across all clients, relays and directions. A
// flow whose key no client derived can only be compared with itself.
func (s *Safety) checkIndexes(observations []*record.Observation) {
	type indexSpace struct {
		key         record.KeyFingerprint
		unkeyedFlow *record.Flow
		ssrc        uint32
		isRTCP      bool
	}
	spaces := map[indexSpace][]record.IndexRange{}
	for _, observation := range observations {
		for _, flow := range observation.Flows {
			space := indexSpace{ssrc: flow.SSRC, isRTCP: flow.RTCP}
			switch {
			case flow.KeyIndex == record.UnknownKey:
				space.unkeyedFlow = flow
			case flow.Uplink:
				space.key = observation.Keys[flow.KeyIndex].ClientKey
			default:
				space.key = observation.Keys[flow.KeyIndex].ServerKey
			}
			spaces[space] = append(spaces[space], flow.Ranges...)
		}
	}
	for space, ranges := range spaces {
		for _, indexes := range ranges {
			s.indexReuse.CheckedCount += indexes.Last - indexes.First + 1
		}
		if repeatCount := record.CountRepeatedIndexes(ranges); repeatCount > 0 {
			s.indexReuse.addViolations(repeatCount, "%d packets repeat an index under key fingerprint %x and SSRC %d (SRTCP: %t)", repeatCount, space.key, space.ssrc, space.isRTCP)
		}
	}
}

// checkKeys requires that each key serves one direction of one handshake. Different SSRCs hide a shared key from
// checkIndexes.
func (s *Safety) checkKeys(observations []*record.Observation) {
	useCounts := map[record.KeyFingerprint]uint64{}
	for _, observation := range observations {
		for _, keys := range observation.Keys {
			useCounts[keys.ClientKey]++
			useCounts[keys.ServerKey]++
		}
	}
	for key, useCount := range useCounts {
		if useCount > 1 {
			s.indexReuse.addViolations(useCount-1, "key fingerprint %x serves %d connections or directions", key, useCount)
		}
	}
}

func (s *Safety) checkSenders(observations []*record.Observation) {
	senders := map[sessionEpoch][]record.NodeIndex{}
	for _, observation := range observations {
		for _, flow := range observation.Flows {
			session, epoch, isKnown := observation.FindEpoch(flow)
			if key := (sessionEpoch{session, epoch}); isKnown && !flow.Uplink && !flow.RTCP && !slices.Contains(senders[key], flow.Relay) {
				senders[key] = append(senders[key], flow.Relay)
			}
		}
	}
	for key, relays := range senders {
		s.twoSenders.CheckedCount++
		if len(relays) > 1 {
			s.twoSenders.addViolations(1, "nodes %v all sent media for %v", relays, key)
		}
	}
}

// checkAcceptedEpochs requires that a client accepts no packet after one of a higher epoch.
func (s *Safety) checkAcceptedEpochs(observations []*record.Observation) {
	for _, observation := range observations {
		highestEpochs := map[ids.SessionID]ids.Epoch{}
		for _, accepted := range observation.Accepted {
			if accepted.KeyIndex == record.UnknownKey {
				continue
			}
			key := observation.Keys[accepted.KeyIndex]
			s.oldEpochAccepted.CheckedCount += uint64(accepted.PacketCount)
			if highest := highestEpochs[key.Session]; key.Epoch < highest {
				s.oldEpochAccepted.addViolations(uint64(accepted.PacketCount), "%d packets of %v were accepted at %v, after epoch %d",
					accepted.PacketCount, sessionEpoch{key.Session, key.Epoch}, accepted.FirstTime, highest)
			} else {
				highestEpochs[key.Session] = key.Epoch
			}
		}
	}
}

package origin

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
)

// Nobody refreshes the record of a host who has gone. So the relays that hold it pass it to each relay that becomes a
// replica, and to each gateway that starts.

const (
	// handoffDuration outlasts the start of a gateway, which takes messages at most 3 s after it has joined.
	handoffDuration = 8 * time.Second
	// handoffRoundCount spreads the records over that many calls of HandOverRecords, so that they fit the send queue.
	handoffRoundCount = 20
)

// handoffState is the progress of a Directory's handoff.
type handoffState struct {
	// settled is the topology whose members have all records, and latest the one that was first seen at changeTime.
	settled, latest *membership.Snapshot
	changeTime      time.Time
	round           uint64
}

// HandOverRecords sends a share of the records that are not live to their new recipients. Call it every 100 ms.
func (d *Directory) HandOverRecords(now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state, current := &d.handoff, d.members.GetSnapshot()
	if current.TopologyVersion != state.latest.TopologyVersion {
		state.latest, state.changeTime = current, now
	}
	if now.Sub(state.changeTime) > handoffDuration {
		state.settled = state.latest
		return
	}
	state.round++
	for show, entry := range d.entries {
		if entry.record.Generation == 0 || entry.record.IsLive(now) ||
			uint64(rendezvous.HashShow(show))%handoffRoundCount != state.round%handoffRoundCount {
			continue
		}
		previous := listRecipients(state.settled, show)
		for _, recipient := range listRecipients(current, show) {
			if !slices.ContainsFunc(previous, func(member *membership.Member) bool {
				return member.ID == recipient.ID && member.Instance == recipient.Instance
			}) {
				payload := membership.EncodeJSON(entry.record.MakeAnnouncement(now))
				d.members.SendMessage(recipient.ID, membership.KindOriginAnnouncement, payload)
			}
		}
	}
}

// listRecipients returns the replicas of show, and the gateways.
func listRecipients(snapshot *membership.Snapshot, show string) []*membership.Member {
	replicas := rendezvous.HashShow(show).RankMembers(
		snapshot.Members, directoryReplicaCount, (*membership.Member).IsActiveRelay)
	return append(replicas, listGateways(snapshot)...)
}

func listGateways(snapshot *membership.Snapshot) (gateways []*membership.Member) {
	for index := range snapshot.Members {
		if member := &snapshot.Members[index]; member.Role == membership.RoleGateway {
			gateways = append(gateways, member)
		}
	}
	return gateways
}

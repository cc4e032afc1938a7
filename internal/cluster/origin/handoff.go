package origin

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
)

// Nobody refreshes the record of a host who has gone, and an origin in another region does not notice a new replica. So
// the relays that hold a record pass it to each relay that becomes a replica, and to each gateway that starts.

const (
	// handoffDuration outlasts the start of a gateway, which takes messages at most 3 s after it has joined.
	handoffDuration = 8 * time.Second
	// handoffShareSize is about how many records one call of HandOverRecords sends, so that they fit the send queue.
	handoffShareSize = 200
	// minHandoffPeriod is the least number of calls after which a record is sent again.
	minHandoffPeriod = 5
)

// handoffState is the progress of a Directory's handoff.
type handoffState struct {
	// settled is the topology whose members have all records, and latest the one that was first seen at changeTime.
	settled, latest *membership.Snapshot
	changeTime      time.Time
	round           uint64
}

// HandOverRecords sends a share of the records to their new recipients. Call it every 100 ms.
func (d *Directory) HandOverRecords(now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state, current := &d.handoff, d.members.GetSnapshot()
	if current.TopologyVersion != state.latest.TopologyVersion {
		state.latest, state.changeTime, state.round = current, now, 0
	}
	if now.Sub(state.changeTime) > handoffDuration {
		state.settled = state.latest
		return
	}
	shareCount := uint64(len(d.entries)/handoffShareSize + 1)
	shareIndex := state.round % max(shareCount, minHandoffPeriod)
	state.round++
	for show, entry := range d.entries {
		isRefreshedLocally := entry.record.IsLive(now) && entry.record.Origin.Region == d.self.Region
		if entry.record.Generation == 0 || isRefreshedLocally && len(entry.pastHosts) == 0 ||
			uint64(rendezvous.HashShow(show))%shareCount != shareIndex {
			continue
		}
		previous := listRecipients(state.settled, show)
		for _, recipient := range listRecipients(current, show) {
			if !slices.ContainsFunc(previous, func(member *membership.Member) bool {
				return member.ID == recipient.ID && member.Instance == recipient.Instance
			}) {
				if !isRefreshedLocally {
					payload := membership.EncodeJSON(entry.record.MakeAnnouncement(now))
					d.members.SendMessage(recipient.ID, membership.KindOriginAnnouncement, payload)
				}
				d.sendPastHosts(recipient, entry)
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

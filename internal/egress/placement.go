package egress

import (
	"slices"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/egress/recorder"
)

// selectServers returns the show's primary, and then its standby: the next server in another zone, or else the next.
// The primary also makes the show's live segments and thumbnails.
func selectServers(members []membership.Member, show string) []*membership.Member {
	hash := rendezvous.HashShow(show)
	isAvailable := func(member *membership.Member) bool { return member.Role == membership.RoleEgress && !member.Draining }
	servers := hash.RankMembers(members, 2, isAvailable)
	if len(servers) == 2 && servers[0].Zone == servers[1].Zone {
		isRemote := func(member *membership.Member) bool { return isAvailable(member) && member.Zone != servers[0].Zone }
		if remote := hash.RankMembers(members, 1, isRemote); len(remote) > 0 {
			servers[1] = remote[0]
		}
	}
	return servers
}

// FindRole returns what the server called name does for show.
func FindRole(members []membership.Member, name, show string) recorder.Role {
	index := slices.IndexFunc(selectServers(members, show), func(member *membership.Member) bool { return member.Name == name })
	return [...]recorder.Role{recorder.RoleNone, recorder.RolePrimary, recorder.RoleStandby}[index+1]
}

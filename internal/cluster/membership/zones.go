package membership

import "slices"

// CountZones returns the number of zones over which shows are spread. Relays without a zone form one. It returns 1 if
// one zone has over three quarters of the serving relays, because the others could not be the alternates of so many.
func CountZones(members []Member) int {
	sizes, relayCount, largestSize := map[string]int{}, 0, 0
	for index := range members {
		if member := &members[index]; member.IsServingRelay() {
			sizes[member.Zone]++
			relayCount, largestSize = relayCount+1, max(largestSize, sizes[member.Zone])
		}
	}
	if 4*largestSize > 3*relayCount {
		return 1
	}
	return max(1, len(sizes))
}

// ContainsZone reports whether one of members is in zone.
func ContainsZone(members []*Member, zone string) bool {
	return slices.ContainsFunc(members, func(member *Member) bool { return member.Zone == zone })
}

// SpreadZones moves the first member of each zone that is not in usedZones to the front, and returns their number. The
// order within both parts stays.
func SpreadZones(members []*Member, usedZones ...string) (frontCount int) {
	for index, member := range members {
		if !slices.Contains(usedZones, member.Zone) && !ContainsZone(members[:frontCount], member.Zone) {
			copy(members[frontCount+1:index+1], members[frontCount:index])
			members[frontCount] = member
			frontCount++
		}
	}
	return frontCount
}

package gateway

import (
	"net/http"
	"slices"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
)

// maxDefaultEntryCount limits the entries that come from the membership.
const maxDefaultEntryCount = 16

// serveBootstrap lists the gateway's region first. Without configured entries, it lists live relays.
func (g *gateway) serveBootstrap(writer http.ResponseWriter, _ *http.Request) {
	regions := []control.Region{{Name: g.Keyring.GetRegion()}}
	for _, region := range g.Regions {
		if region.Name == regions[0].Name {
			regions[0] = region
		} else if len(region.Entries) > 0 {
			regions = append(regions, region)
		}
	}
	if len(regions[0].Entries) == 0 {
		regions[0].Entries = g.listLiveEntries()
	}
	if len(regions[0].Entries) == 0 {
		writeError(writer, newUnavailableError("the region has no relay"))
		return
	}
	writer.Header().Set("Cache-Control", "public, max-age=300, stale-if-error=86400")
	rpc.WriteJSON(writer, http.StatusOK, control.Bootstrap{Version: control.Version, RootKeys: g.Keyring.GetRootKeys(), Regions: regions})
}

// listLiveEntries takes a relay from each zone in turn.
func (g *gateway) listLiveEntries() (entries []string) {
	var relays []*membership.Member
	for _, member := range g.GetMembers() {
		if member.Role == membership.RoleRelay && !member.OriginOnly && !member.Draining {
			relays = append(relays, &member)
		}
	}
	if len(relays) > maxDefaultEntryCount {
		relays = slices.DeleteFunc(relays, func(relay *membership.Member) bool { return relay.IsSlow }) // At most half.
	}
	roundEnd := 0
	for index := range relays {
		if len(entries) < maxDefaultEntryCount {
			if index == roundEnd {
				roundEnd += membership.SpreadZones(relays[index:])
			}
			for _, address := range relays[index].MediaAddresses {
				entries = append(entries, address.String())
			}
		}
	}
	return entries
}

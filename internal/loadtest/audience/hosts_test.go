package audience

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/native/control"
	sdk "github.com/liverelay/liverelay/internal/native/viewer"
)

// selectTestViewers divides 3,000 viewers, of which 10 watch show 2, between a host with 4 relays and one with
// 2 relays and twice the weight.
func selectTestViewers(hostIndex int) []*viewer {
	a := &Audience{Options: Options{
		ShowNames: []string{"large", "small"},
		HostShare: &HostShare{OwnIndex: hostIndex, Weights: []float64{1, 2}, RemoteShare: 0.02},
	}}
	a.Relays = make([][]*Relay, 1)
	for index := range 6 {
		a.Relays[0] = append(a.Relays[0], &Relay{
			Index: record.NodeIndex(index), ID: ids.RelayID(index), Host: index / 4, IsRandomTarget: index == 5,
		})
	}
	var viewers []*viewer
	for id := range 3000 {
		viewers = append(viewers, &viewer{group: &group{Audience: a}, record: record.Viewer{ID: id, Region: 1}, show: 1})
		if id%300 == 0 {
			viewers[id].show = 2
		}
	}
	return a.selectOwnViewers(viewers)
}

func TestViewersAreDividedByWeightAndSmallShowsStayConcentrated(t *testing.T) {
	first, second := selectTestViewers(0), selectTestViewers(1)
	ids, primaries := map[int]bool{}, map[ids.RelayID]bool{}
	for _, v := range slices.Concat(first, second) {
		ids[v.record.ID] = true
		if v.show == 2 && v.record.IsAssigned {
			primaries[v.localRelays[0].ID] = true
		}
	}
	if len(first) != 1000 || len(second) != 2000 || len(ids) != 3000 || len(primaries) > minPrimaryCount {
		t.Errorf("%d and %d viewers, %d distinct, and show 2 on %d relays",
			len(first), len(second), len(ids), len(primaries))
	}
}

func TestOnlyASampleOfViewersLeavesItsHost(t *testing.T) {
	var remoteJoinCount, remoteResumeCount int
	for _, v := range selectTestViewers(1) {
		config := sdk.Config{Regions: [][]netip.AddrPort{nil}}
		v.presence = &presence{}
		v.keepOnOwnHost(&config)
		if !config.SkipPlacement {
			remoteJoinCount++
		}
		if config.ReplaceAlternates == nil {
			remoteResumeCount++
			continue
		}
		v.relay = v.localRelays[0]
		alternates := config.ReplaceAlternates([]control.Relay{{ID: 0}, {ID: 1}})
		if len(alternates) != 1 || alternates[0].ID < 4 || alternates[0].ID == v.relay.ID {
			t.Fatalf("alternates of relay %d = %v, expected the other relay of its host", v.relay.ID, alternates)
		}
	}
	if remoteJoinCount < 20 || remoteJoinCount > 60 || remoteResumeCount < 180 || remoteResumeCount > 260 {
		t.Errorf("%d viewers may join and %d resume anywhere, expected about 40 and 220", remoteJoinCount, remoteResumeCount)
	}
}

package multihost

import (
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

func TestParseHosts(t *testing.T) {
	hosts, err := ParseHosts("\uFEFF127.0.0.2 0 # stores\r\n\r\n  127.0.0.3\r\n127.0.0.4\t1.5")
	expected := []Host{
		{netip.MustParseAddr("127.0.0.2"), 0}, {netip.MustParseAddr("127.0.0.3"), 1}, {netip.MustParseAddr("127.0.0.4"), 1.5},
	}
	if err != nil || !slices.Equal(hosts, expected) {
		t.Errorf("hosts = %v, err = %v, expected %v", hosts, err, expected)
	}
	for text, expectedError := range map[string]string{
		"127.0.0.2\nrelay.test": `line 2: address = "relay.test"`,
		"::1":                   "expected a host's IPv4 address",
		"127.0.0.2 -1":          `weight = "-1"`,
		"127.0.0.2 NaN":         `weight = "NaN"`,
		"127.0.0.2 1 2":         `weight = "1 2"`,
		"127.0.0.2\n127.0.0.2":  "listed twice",
	} {
		if _, err := ParseHosts(text); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("%q: err = %v, expected %q", text, err, expectedError)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("127.0.0.2 0 # stores\n127.0.0.3 2\n127.0.0.4")
	f.Fuzz(func(t *testing.T, text string) {
		hosts, _ := ParseHosts(text)
		plan := Plan{Hosts: hosts}
		regions, err := plan.AssignRegions(scenario.Scale{RegionShares: []float64{1}, Relays: []int{5}}, listNoTargets)
		if err == nil && len(regions[0].RelayHosts) != 5 {
			t.Errorf("relay hosts = %v, expected 5", regions[0].RelayHosts)
		}
	})
}

func TestHostsAreAssignedByShareAndWeight(t *testing.T) {
	plan := Plan{Hosts: []Host{{Weight: 0}, {Weight: 1}, {Weight: 1}, {Weight: 2}}}
	scale := scenario.Scale{RegionShares: []float64{0.75, 0.25}, Relays: []int{6, 1}}
	regions, err := plan.AssignRegions(scale, listNoTargets)
	expected := []Region{{[]int{1, 3}, []int{3, 1, 3, 1, 3, 3}}, {[]int{2}, []int{2}}}
	if err != nil || !reflect.DeepEqual(regions, expected) {
		t.Errorf("regions = %v, err = %v, expected %v", regions, err, expected)
	}
	scale.Relays[0] = 1
	if _, err := plan.AssignRegions(scale, listNoTargets); err == nil {
		t.Error("a host without a relay was accepted")
	}
	plan.Hosts = plan.Hosts[:2]
	if _, err := plan.AssignRegions(scale, listNoTargets); err == nil {
		t.Error("a region without a host was accepted")
	}
}

func TestStoresSpreadOverTheLeadingHostsWithoutWeight(t *testing.T) {
	for leadingCount, expected := range map[int][]int{0: {0, 1, 2, 0, 1, 2}, 3: {0, 1, 2, 0, 1, 2}, 4: {0, 1, 2, 3, 0, 1}, 7: {0, 1, 2, 3, 4, 5}} {
		plan := Plan{Hosts: append(make([]Host, leadingCount), Host{Weight: 1}, Host{}, Host{Weight: 1})}
		var storeHosts []int
		for index := range expected {
			storeHosts = append(storeHosts, plan.GetStoreHost(index/3, index%3))
		}
		if !slices.Equal(storeHosts, expected) {
			t.Errorf("%d leading hosts: store hosts = %v, expected %v", leadingCount, storeHosts, expected)
		}
	}
}

func listNoTargets(int) []int { return nil }

func TestFaultTargetsGoToDifferentHosts(t *testing.T) {
	plan := Plan{Hosts: []Host{{Weight: 1}, {Weight: 1}, {Weight: 1}}}
	scale := scenario.Scale{RegionShares: []float64{1}, Relays: []int{6}}
	regions, err := plan.AssignRegions(scale, func(int) []int { return []int{4, 1} })
	if expected := []int{2, 0, 0, 1, 1, 2}; err != nil || !slices.Equal(regions[0].RelayHosts, expected) {
		t.Errorf("regions = %v, err = %v, expected the relay hosts %v", regions, err, expected)
	}
}

package config

import (
	"strings"
	"testing"
)

func TestSharedZonesAreReported(t *testing.T) {
	const fiveVoters = `LIVERELAY_SHOWS_VOTERS=[{region: eu, index: 0, address: "a:1"}, {region: eu, index: 1, address: "b:1"},` +
		`{region: us, index: 0, address: "c:1", zone: x}, {region: us, index: 1, address: "d:1", zone: x}, {region: ap, index: 0, address: "e:1", zone: x}]`
	const regions = `LIVERELAY_REGIONS=[{name: eu}, {name: us, peers: ["c:2"]}, {name: ap, peers: ["e:2"]}]`
	for _, test := range []struct{ environment, expected []string }{
		{nil, nil},
		{[]string{"LIVERELAY_STORE_ZONES=", "LIVERELAY_NODE_ZONE="}, nil},
		{[]string{"LIVERELAY_STORE_ZONES="}, []string{"store.zones is not set, so only `liverelay doctor` can tell whether stores share a zone"}},
		{[]string{"LIVERELAY_STORE_INDEX=1"}, []string{`node.zone is "eu-a", and store.zones[1] is "eu-b"`}},
		{[]string{"LIVERELAY_STORE_ZONES=eu-a,eu-b,eu-a"}, []string{
			"the stores eu/0, eu/2 share zone eu-a of region eu, whose loss stops resumes and revocations",
			"the voters eu/0, eu/2 share zone eu-a of region eu, whose loss stops the registry",
		}},
		{[]string{regions, fiveVoters}, []string{"the voters us/0, us/1 share zone x of region us"}},
		{[]string{regions, fiveVoters, "LIVERELAY_STORE_ZONES=eu-a,eu-a,eu-c"}, []string{
			"the stores eu/0, eu/1 share zone eu-a of region eu, whose loss stops resumes and revocations",
			"the voters eu/0, eu/1 share zone eu-a of region eu", "the voters us/0, us/1 share zone x of region us",
		}},
	} {
		config, err := Load("../../../deploy/liverelay.yaml", RoleStore, test.environment)
		checkEqual(t, err, nil)
		checkEqual(t, config.ListZoneWarnings(RoleStore), test.expected)
	}
}

func TestInvalidZonesAreRefused(t *testing.T) {
	for variable, expected := range map[string]string{
		"LIVERELAY_STORE_ZONES=a,b":     "store.zones has 2 items, expected none or 3",
		"LIVERELAY_STORE_ZONES=a,b/1,c": `store.zones[1] is "b/1"`,
	} {
		if _, err := Load("../../../deploy/liverelay.yaml", RoleRelay, []string{variable}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: err = %v, expected %q", variable, err, expected)
		}
	}
}

package e2e

import (
	"testing"

	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestValidateAndDoctorReportStoresThatShareAZone(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{
		Regions: []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1, ZoneCount: 2}},
	})
	relay := cluster.GetNode("relay-1")
	relay.Kill()
	relay.Config.Store.Zones = []string{"zone-1", "zone-2", "zone-2"}
	requireNoError(t, relay.Start())
	requireNoError(t, relay.WaitUntilReady(newContext(t)))
	flags := []string{"--role", "relay", "--config", relay.GetConfigPath()}
	requireContains(t, requireCommand(t, append([]string{"validate"}, flags...)...),
		"warning: the stores local/1, local/2 share zone zone-2 of region local, whose loss stops resumes and revocations")
	requireContains(t, requireCommand(t, append([]string{"doctor"}, flags...)...),
		"warning  zones of the stores and voters: the stores local/0, local/2 share zone zone-1 of region local",
		"the voters local/0, local/2 share zone zone-1 of region local, whose loss stops the registry",
		`local/2 has node.zone "zone-1", and this configuration states "zone-2"`)
}

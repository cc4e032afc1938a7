package e2e

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

func TestDoctorNamesEachFault(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Configure: func(node *localcluster.Node) { node.Config.Testing = &config.Testing{} }})
	for _, node := range cluster.Nodes {
		output := requireCommand(t, "doctor", "--role", string(node.Role), "--config", node.GetConfigPath())
		requireContains(t, output, "ok       rpc.advertise "+node.Config.RPC.Advertise.String())
	}

	killedStore, pausedRelay, wrongAddress := cluster.GetNode("store-1"), cluster.GetNode("relay-3"), cluster.GetNode("relay-2").Config.Relay.Listen.String()
	killedStore.Kill()
	requireNoError(t, pausedRelay.Pause())
	requireNoError(t, cluster.GetNode("store-2").StepClock(t.Context(), time.Hour))
	t.Setenv("LIVERELAY_RELAY_ADVERTISE", wrongAddress)
	t.Setenv("LIVERELAY_RELAY_GSO", "false")
	requireContains(t, requireCommandFailure(t, "doctor", "--role", "relay", "--config", cluster.GetNode("relay-1").GetConfigPath()),
		"error    relay.advertise "+wrongAddress+": answered by a relay other than relay-1",
		"error    store.addresses "+killedStore.Config.Store.Listen.String(),
		"error    regions.local.entries "+pausedRelay.Config.Relay.Listen.String()+": no answer over UDP",
		"the clock of store-2 differs",
		"warning  UDP GSO")
}

func TestDoctorReportsACertificateThatTheGatewayHasNotLoaded(t *testing.T) {
	cluster, other := newCluster(t, localcluster.Options{}), newCluster(t, localcluster.Options{})
	_, err := cluster.EnableGatewayTLS()
	requireNoError(t, err)
	otherPath, err := other.EnableGatewayTLS()
	requireNoError(t, err)
	requireNoError(t, cluster.Start(newContext(t)))
	arguments := []string{"doctor", "--role", "gateway", "--config", cluster.GetNode("gateway-1").GetConfigPath()}
	requireContains(t, requireCommand(t, arguments...), "ok       HTTPS certificate")
	t.Setenv("LIVERELAY_GATEWAY_TLS_CERTIFICATE_FILE", otherPath)
	t.Setenv("LIVERELAY_GATEWAY_TLS_KEY_FILE", otherPath)
	requireContains(t, requireCommandFailure(t, arguments...), "error    HTTPS certificate: the gateway has not loaded")
}

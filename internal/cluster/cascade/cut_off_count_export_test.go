package cascade

import (
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media"
)

// GatewayView exports a simulated gateway to package cascade_test, which can import package admin without a cycle.
type GatewayView struct {
	Show             string
	Members          []membership.Member
	Departures       []membership.Departure
	RPCClient        *rpc.Client
	ListMissingNodes func() []string
	// Relays maps each relay to its node RPC server.
	Relays         map[*Manager]*http.ServeMux
	StoreAddresses []string
}

// RunWithRelayBesideAStore calls test while the show's only viewer plays at a relay that reaches only one store.
func RunWithRelayBesideAStore(t *testing.T, test func(*testing.T, GatewayView)) {
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		relay, gateway := d.getProcess(0, 0, membership.RoleRelay), d.getProcess(0, 1, membership.RoleGateway)
		d.startEncoder(relay, false)
		viewer := relay.Acquire(testShow)
		time.Sleep(5 * time.Second)
		d.cutOffProcesses(func(p *process) bool { return relay.sharesMachine(p) && !p.isGateway() })
		time.Sleep(time.Minute)
		frame := viewer.Stream.GetLatest(media.FirstVideoTrack)
		if isIsolated := relay.isMarkedIsolated.Load(); isIsolated || frame == nil || time.Since(frame.ArrivalTime) > time.Second {
			t.Fatalf("%s has stopped serving (isolated = %t), expected a playing viewer", relay.member.Name, isIsolated)
		}
		relays := map[*Manager]*http.ServeMux{}
		for _, p := range d.listProcesses((*process).isRelay) {
			relays[p.Manager] = p.mux
		}
		test(t, GatewayView{
			testShow, gateway.GetSnapshot().Members, gateway.ListDepartures(), gateway.client, gateway.contact.ListMissingNodes, relays,
			gateway.contact.Registry.StoreAddresses,
		})
	})
}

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
	// Mux is the gateway's node RPC server.
	Mux                    *http.ServeMux
	ListRestoredDepartures func() []membership.Departure
}

// RunWithRelayBesideAStore calls test while the show's only viewer plays at a relay that reaches only one store.
func RunWithRelayBesideAStore(t *testing.T, test func(*testing.T, GatewayView)) {
	runWithCutOffRelay(t, test, func(d *deployment, relay *process) {
		d.cutOffProcesses(func(p *process) bool { return relay.sharesMachine(p) && !p.isGateway() })
	})
}

// RunWithRestartedMajority calls test while the show's only viewer plays on a machine that is cut off, after all other
// relays and gateways have restarted together, restartDelay into the partition.
func RunWithRestartedMajority(t *testing.T, restartDelay time.Duration, test func(*testing.T, GatewayView)) {
	runWithCutOffRelay(t, test, func(d *deployment, relay *process) {
		d.cutOffProcesses(relay.sharesMachine)
		time.Sleep(restartDelay)
		d.stopProcesses(func(p *process) bool { return !relay.sharesMachine(p) && (p.isRelay() || p.isGateway()) })()
	})
}

// runWithCutOffRelay calls test a minute after injectFault, which must leave relay serving its viewer.
func runWithCutOffRelay(t *testing.T, test func(*testing.T, GatewayView), injectFault func(d *deployment, relay *process)) {
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		relay := d.getProcess(0, 0, membership.RoleRelay)
		d.startEncoder(relay, false)
		viewer := relay.Acquire(testShow)
		time.Sleep(5 * time.Second)
		injectFault(d, relay)
		time.Sleep(time.Minute)
		frame := viewer.Stream.GetLatest(media.FirstVideoTrack)
		if isIsolated := relay.isMarkedIsolated.Load(); isIsolated || frame == nil || time.Since(frame.ArrivalTime) > time.Second {
			t.Fatalf("%s has stopped serving (isolated = %t), expected a playing viewer", relay.member.Name, isIsolated)
		}
		relays := map[*Manager]*http.ServeMux{}
		for _, p := range d.listProcesses((*process).isRelay) {
			relays[p.Manager] = p.mux
		}
		gateway := d.getProcess(0, 1, membership.RoleGateway)
		test(t, GatewayView{
			testShow, gateway.GetSnapshot().Members, gateway.ListDepartures(), gateway.client, gateway.contact.ListMissingNodes, relays,
			gateway.contact.Registry.StoreAddresses, gateway.mux, gateway.departureFile.ListRestoredDepartures,
		})
	})
}

func TestReturnOfAMemberRemovesItsSavedDeparture(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		isOnLostMachine := d.getProcess(0, 0, membership.RoleRelay).sharesMachine
		checkCountAfterRestart := func(expectedCount int) {
			d.stopProcesses((*process).isGateway)()
			if restored := d.getProcess(0, 1, membership.RoleGateway).departureFile.ListRestoredDepartures(); len(restored) != expectedCount {
				t.Errorf("restored departures = %v, expected %d", restored, expectedCount)
			}
		}
		restartMachine := d.stopProcesses(isOnLostMachine)
		time.Sleep(20 * time.Second)
		checkCountAfterRestart(2)
		restartMachine()
		time.Sleep(3 * time.Second)
		d.stopProcesses(isOnLostMachine)
		checkCountAfterRestart(0)
	})
}

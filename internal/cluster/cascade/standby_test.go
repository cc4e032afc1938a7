package cascade

import (
	"testing"
	"time"
)

func TestStandbyWhoseRelayReturnsToTheRegistryFirstDoesNotTakeOver(t *testing.T) {
	runDeployment(t, oneRegion, withEncoder(func(d *deployment, publisherRelay *process, _ *encoder) {
		cutFromStores := func(matches processFilter) {
			d.isLinkCut.Store(new(func(a, b *process) bool { return matches(a) && isStore(b) || matches(b) && isStore(a) }))
		}
		d.startEncoder(d.getRelay(0, 1), true)
		time.Sleep(5 * time.Second)
		cutFromStores(d.getRelay(0, 1).sharesAddress)
		time.Sleep(time.Second)
		cutFromStores(isRelay)
		time.Sleep(10 * time.Second) // The standby's session expires, and then the publisher's.
		cutFromStores(publisherRelay.sharesAddress)
		for !d.getRelay(0, 1).client.IsConnected() {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(100 * time.Millisecond)
		d.healNetwork()
		time.Sleep(20 * time.Second)
		d.requireEvents(stateLive, stateReconnecting, stateLive)
	}))
}

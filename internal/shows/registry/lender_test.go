package registry_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/shows/registry"
	"github.com/liverelay/liverelay/internal/shows/state"
)

// startGatewayBeside returns a gateway in the region of the voter at address, with the given number of workers.
func (d *deployment) startGatewayBeside(address string, concurrency int) *testNode {
	region := getRegion(address)
	n := &testNode{ctx: d.ctx}
	n.Client = registry.NewClient(registry.ClientOptions{
		Node: state.Node{Name: region + "-gateway", Region: region, Role: "gateway"}, Voters: d.Addresses, NearVoters: []string{address},
		RPCClient: d.network.AddNode(d.ctx, region+"-gateway:1").Client, GetRegionTime: time.Now, Logger: slog.New(slog.DiscardHandler),
	})
	go n.Run(d.ctx)
	n.startDeliveries(concurrency, nil)
	time.Sleep(2 * time.Second)
	return n
}

func TestFirstAttemptsPreferIdleWorkersInTheLeadersRegion(t *testing.T) {
	runDeployment(t, func(d *deployment) {
		const eventCount, concurrency = 20, 4
		leaderIndex := d.findLeader()
		near := d.startGatewayBeside(d.Addresses[leaderIndex], concurrency)
		far := d.startGatewayBeside(d.Addresses[(leaderIndex+1)%len(d.Addresses)], concurrency)
		origin := d.startNode("y-relay")
		for index := range eventCount {
			origin.publish(fmt.Sprint("single-", index), false)
			time.Sleep(time.Second)
		}
		if count := len(near.listEvents()); count != eventCount {
			t.Errorf("the leader's region delivered %d single events, expected all %d", count, eventCount)
		}
		for index := range eventCount {
			origin.publish(fmt.Sprint("burst-", index), false)
		}
		time.Sleep(time.Second)
		if nearCount, farCount := len(near.listEvents()), len(far.listEvents()); farCount == 0 || nearCount+farCount != 2*eventCount {
			t.Errorf("the gateways delivered %d and %d events, expected %d and a share for each", nearCount, farCount, 2*eventCount)
		}
	})
}

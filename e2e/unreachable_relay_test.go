package e2e

import (
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// sendProbe returns a relay's answer to an SDK viewer's probe.
func sendProbe(relay *localcluster.Node) (response control.Response, err error) {
	conn, err := net.Dial("udp", relay.Config.Relay.Listen.String())
	if err != nil {
		return response, err
	}
	defer conn.Close()
	request := control.Request{Kind: control.KindProbe, Transaction: control.NewTransactionID(0), Show: sdkShow}
	_ = conn.SetDeadline(time.Now().Add(time.Second)) // The read reports every failure.
	_, _ = conn.Write(request.Encode(request.ReplyKey, control.MinJoinSize))
	reply := make([]byte, 1500)
	size, err := conn.Read(reply)
	if err == nil {
		err = response.Parse(reply[:size])
	}
	return response, err
}

func TestRelaysNameARelayWithAWrongAddressLast(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Configure: func(node *localcluster.Node) {
		if node.Name == "relay-2" {
			node.Config.Relay.Advertise = []config.Address{openSilentAddress(t)}
		}
	}})
	waitUntil(t, func() error {
		for range 40 {
			response, err := sendProbe(cluster.GetNode("relay-1"))
			if err != nil {
				return err
			}
			if len(response.Alternates) != 2 || response.Alternates[1].ID != ids.DeriveRelayID("relay-2") {
				return fmt.Errorf("alternates = %v, expected relay-3 and then relay-2", response.Alternates)
			}
		}
		return nil
	})
}

func TestProbesOfADrainedRelayAreNoRefusals(t *testing.T) {
	t.Parallel()
	relay := startCluster(t, localcluster.Options{}).GetNode("relay-1")
	_, err := relay.CallAdmin(newContext(t), http.MethodPost, "/v1/nodes/relay-1/drain", nil)
	requireNoError(t, err)
	for range 3 {
		waitUntil(t, func() error {
			response, err := sendProbe(relay)
			if err == nil && response.Status != control.StatusRetryAfter {
				err = fmt.Errorf("status = %s, expected a retry-after", response.Status)
			}
			return err
		})
	}
	if count, err := relay.GetMetric(t.Context(), `liverelay_responses_total{status="retry_after"}`); count != 0 || err != nil {
		t.Errorf("count = %v and err = %v, expected 0 in the series of the alert LiverelayJoinsRefused", count, err)
	}
}

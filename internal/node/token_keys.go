package node

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	tokenKeysPath           = "/v1/token-keys"
	unknownKeyCheckInterval = time.Second
	tokenKeysTimeout        = 2 * time.Second
)

// serveTokenKeys lets relays ask a gateway which token keys it accepts. A later answer reflects the current JWKS.
func (n *node) serveTokenKeys() {
	rpc.Handle(n.rpcMux, tokenKeysPath, func(context.Context, struct{}) ([]auth.KeyFingerprint, error) {
		n.Verifier.RequestKeyRefresh()
		if !n.Verifier.HasKeys() {
			return nil, errNoTokenKey
		}
		return n.Verifier.ListSigningKeys(), nil
	})
}

// watchTokenKeys follows the token keys of a relay's sessions. It requires n.members.
func (n *node) watchTokenKeys() {
	n.metrics.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for key, useTime := range n.Verifier.ListKeyUseTimes() {
			description := prometheus.NewDesc("liverelay_token_key_last_use_timestamp_seconds",
				"When a session with a token of this signing key was last open.", []string{"key"}, nil)
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(useTime.Unix()), hex.EncodeToString(key[:]))
		}
	}))
	n.startLoop(func(ctx context.Context) {
		periodic.Run(ctx, unknownKeyCheckInterval, func() {
			n.Verifier.CheckUnknownKeys(func() ([]auth.KeyFingerprint, error) { return n.fetchGatewayTokenKeys(ctx) })
		})
	})
}

// fetchGatewayTokenKeys returns the keys that any gateway of the region accepts. It fails unless all of them answer.
func (n *node) fetchGatewayTokenKeys(ctx context.Context) ([]auth.KeyFingerprint, error) {
	gateways := slices.DeleteFunc(slices.Clone(n.members.GetMembers()), func(member membership.Member) bool {
		return member.Role != membership.RoleGateway
	})
	if len(gateways) == 0 {
		return nil, errors.New("the region has no gateway")
	}
	ctx, cancel := context.WithTimeout(ctx, tokenKeysTimeout)
	defer cancel()
	var calls errgroup.Group
	answers := make([][]auth.KeyFingerprint, len(gateways))
	for index, gateway := range gateways {
		calls.Go(func() (err error) {
			answers[index], err = rpc.Call[struct{}, []auth.KeyFingerprint](ctx, n.rpcClient, gateway.NodeAddress, tokenKeysPath, struct{}{})
			return err
		})
	}
	err := calls.Wait()
	return slices.Concat(answers...), err
}

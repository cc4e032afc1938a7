package doctor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/probe"
	"github.com/liverelay/liverelay/internal/node/admin"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/store/quorum"
)

const maxClockOffset = 2 * time.Second

func (l *checklist) addPeerChecks() {
	l.addAddressChecks("store.addresses", l.checkReplica, l.config.Store.Addresses...)
	l.addAddressChecks("store.rpc_addresses", l.newStatusCheck(config.RoleStore, l.config.Node.Region), l.config.Store.RPCAddresses...)
	for _, region := range l.config.Regions {
		if region.Name != l.config.Node.Region {
			l.addAddressChecks("regions."+region.Name+".peers", l.newStatusCheck(config.RoleRelay, region.Name), region.Peers...)
		}
	}
	if l.role == config.RoleStore {
		return
	}
	l.addAddressChecks("gossip.seeds", probeTCP, l.config.Gossip.Seeds...)
	for _, region := range l.config.Regions {
		l.addAddressChecks("regions."+region.Name+".entries", checkEntry, region.Entries...)
	}
	if url := l.config.Tokens.JWKSURL; url != "" {
		l.addCheck("tokens.jwks_url", func(ctx context.Context) error { return checkJWKS(ctx, url) })
	}
}

func (l *checklist) checkReplica(ctx context.Context, address string) error {
	return quorum.ProbeReplica(ctx, address, slices.Index(l.config.Store.Addresses, address), l.keyring.GetClientTLSConfig())
}

// checkKeys covers the secrets of gossip, tickets and relay links, which a TLS handshake does not use.
func (l *checklist) checkKeys(ctx context.Context, address string) error {
	fingerprints, err := admin.FetchKeyFingerprints(ctx, l.rpcClient, address)
	if err != nil {
		return err
	}
	return l.keyring.CompareSecrets(fingerprints)
}

func (l *checklist) newStatusCheck(role config.Role, region string) func(context.Context, string) error {
	return func(ctx context.Context, address string) error {
		startTime := time.Now()
		status, err := admin.FetchNodeStatus(ctx, l.rpcClient, address)
		clockOffset := max(startTime.Sub(status.Time), time.Until(status.Time))
		if err == nil {
			err = l.checkKeys(ctx, address)
		}
		switch {
		case err != nil:
			return err
		case status.Role != string(role) || status.Region != region:
			return fmt.Errorf("%s is a %s of region %s, expected a %s of region %s", status.Name, status.Role, status.Region, role, region)
		case !slices.Equal(status.Voters, l.config.ListVoterNames()):
			return fmt.Errorf("%s has the shows.voters %v, and this node has %v", status.Name, status.Voters, l.config.ListVoterNames())
		case !status.Ready:
			return newWarning("%s is not ready: %s", status.Name, status.NotReadyReason)
		case clockOffset > maxClockOffset:
			return newWarning("the clock of %s differs from this host's by %s", status.Name, clockOffset.Round(time.Second))
		case region == l.config.Node.Region && status.KeyRevision != l.keyring.GetRevision():
			return newWarning("%s has key revision %d, and this host has %d", status.Name, status.KeyRevision, l.keyring.GetRevision())
		default:
			return nil
		}
	}
}

func checkEntry(ctx context.Context, address string) error {
	_, err := probe.IdentifyRelay(ctx, address)
	return err
}

func checkJWKS(ctx context.Context, url string) error {
	_, _, err := auth.FetchJWKS(ctx, url)
	return err
}

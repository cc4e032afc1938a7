package config

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
)

const maxCacheMiB = 1 << 20 // A larger value was meant as bytes.

const maxShardCount = 64 // The limit of package relay.

var (
	nodeNamePattern = regexp.MustCompile(`^[\w.-]{1,128}$`)
	hostPattern     = regexp.MustCompile(`^[\w.:%-]+$`)
)

// validator collects all errors, so that an operator can fix a file in one pass.
type validator struct{ errors []error }

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.errors = append(v.errors, fmt.Errorf(format, arguments...))
	}
}

func (v *validator) checkHostPorts(key string, addresses []string) {
	for index, address := range addresses {
		host, portText, _ := net.SplitHostPort(address)
		port, err := strconv.ParseUint(portText, 10, 16)
		v.require(err == nil && port != 0 && hostPattern.MatchString(host), "%s[%d] is %q, expected host:port", key, index, address)
		v.require(slices.Index(addresses, address) == index, "%s lists %q more than once", key, address)
	}
}

func (v *validator) checkAdvertised(key string, address Address) {
	v.require(!address.Addr().IsUnspecified() && !address.Addr().IsMulticast(), "%s has the IP %s, expected a unicast address", key, address.Addr())
}

func (c *Config) validate(role Role) error {
	var v validator
	c.validateCommon(&v)
	c.validateVoters(&v)
	c.validateZones(&v)
	if role != RoleStore || !c.IsWitness() {
		c.validateStoreAddresses(&v)
		c.validateRegions(&v, role)
	}
	switch role {
	case RoleGateway:
		c.validateMember(&v)
		c.validateGateway(&v)
	case RoleRelay:
		c.validateMember(&v)
		c.validateRelay(&v)
	case RoleEgress:
		c.validateMember(&v)
		c.validateEgress(&v)
	case RoleStore:
		v.require(c.Store.Index >= 0 && c.Store.Index < StoreReplicaCount, "store.index must be 0, 1 or 2: this replica's index in store.addresses")
		v.require(c.Store.Directory != "", "store.directory is required")
	}
	return errors.Join(v.errors...)
}

func (c *Config) validateCommon(v *validator) {
	v.require(nodeNamePattern.MatchString(c.Node.Name), "node.name is %q, expected 1 to 128 letters, digits, '.', '_' or '-'", c.Node.Name)
	err := auth.ValidateRegionName(c.Node.Region)
	v.require(err == nil, "node.region: %w", err)
	v.require(c.Node.IP.Addr().IsValid() && c.Node.IP.Port() == 0, "node.ip is required: the IP address, without a port, at which other nodes reach this host")
	v.require(c.Node.KeyFile != "", "node.key_file is required: create the keys with `liverelay keys generate`")
	v.checkAdvertised("node.ip", c.Node.IP)
	v.checkAdvertised("rpc.advertise", c.RPC.Advertise)
	v.require(slices.Contains([]string{"debug", "info", "warn", "error"}, c.Log.Level), "log.level is %q, expected debug, info, warn or error", c.Log.Level)
	v.require(c.Log.Format == "text" || c.Log.Format == "json", "log.format is %q, expected text or json", c.Log.Format)
	if testing := c.Testing; testing != nil {
		v.require(testing.FsyncDelayMin >= 0 && testing.FsyncDelayMin <= testing.FsyncDelayMax,
			"testing.fsync_delay_min is %s, expected 0s to testing.fsync_delay_max (%s)", testing.FsyncDelayMin, testing.FsyncDelayMax)
	}
}

func (c *Config) validateStoreAddresses(v *validator) {
	errorCount := len(v.errors)
	v.require(len(c.Store.Addresses) == StoreReplicaCount, "store.addresses has %d items, expected %d", len(c.Store.Addresses), StoreReplicaCount)
	v.checkHostPorts("store.addresses", c.Store.Addresses)
	if len(v.errors) == errorCount { // The default of rpc_addresses derives from addresses.
		v.require(len(c.Store.RPCAddresses) == StoreReplicaCount, "store.rpc_addresses has %d items, expected %d", len(c.Store.RPCAddresses), StoreReplicaCount)
		v.checkHostPorts("store.rpc_addresses", c.Store.RPCAddresses)
	}
}

func (c *Config) validateRegions(v *validator, role Role) {
	isListed := map[string]bool{}
	for index, region := range c.Regions {
		key := fmt.Sprintf("regions[%d]", index)
		err := auth.ValidateRegionName(region.Name)
		v.require(err == nil, "%s.name: %w", key, err)
		v.require(!isListed[region.Name], "regions lists %q more than once", region.Name)
		isListed[region.Name] = true
		v.checkHostPorts(key+".entries", region.Entries)
		v.checkHostPorts(key+".peers", region.Peers)
		v.checkGatewayURLs(key+".gateways", region.Gateways)
		v.require(role != RoleGateway || len(region.Entries) > 0, "%s.entries is required: the media addresses of some relays of region %q", key, region.Name)
		v.require(region.Name == c.Node.Region || len(region.Peers) > 0, "%s.peers is required: the node RPC addresses of some relays of region %q", key, region.Name)
	}
	v.require(isListed[c.Node.Region] || role != RoleGateway && len(c.Regions) == 0, "regions must include node.region (%q)", c.Node.Region)
}

// validateMember checks the keys that relays and gateways share.
func (c *Config) validateMember(v *validator) {
	// It is also the lifetime of a gateway's passes.
	v.require(c.Relay.TicketLifetime >= time.Second && c.Relay.TicketLifetime <= 24*time.Hour,
		"relay.ticket_lifetime is %s, expected 1s to 24h", c.Relay.TicketLifetime)
	v.require(len(c.Gossip.Seeds) > 0, "gossip.seeds is required: the gossip addresses of some relays of this region")
	v.checkHostPorts("gossip.seeds", c.Gossip.Seeds)
	v.checkAdvertised("gossip.advertise", c.Gossip.Advertise)
	v.require(c.Tokens.PublicKeyFile != "" || c.Tokens.JWKSURL != "", "tokens.public_key_file or tokens.jwks_url is required")
	v.require(c.Tokens.JWKSURL == "" || isAuthenticatedURL(c.Tokens.JWKSURL), "tokens.jwks_url is invalid, expected an https URL, or http on loopback")
}

func isAuthenticatedURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && auth.IsAuthenticatedURL(parsed)
}

func (c *Config) validateGateway(v *validator) {
	gateway := &c.Gateway
	v.require(gateway.MaxConnections >= 1, "gateway.max_connections is %d, expected at least 1", gateway.MaxConnections)
	v.require(gateway.WebhookConcurrency >= 1 && gateway.WebhookConcurrency <= 4096,
		"gateway.webhook_concurrency is %d, expected 1 to 4096", gateway.WebhookConcurrency)
	v.require((gateway.WebhookURL == "") == (gateway.WebhookSecretFile == ""),
		"gateway.webhook_url and gateway.webhook_secret_file must be set together")
	v.require(gateway.WebhookURL == "" || isAuthenticatedURL(gateway.WebhookURL),
		"gateway.webhook_url is invalid, expected an https URL, or http on loopback")
	v.checkTLS("gateway", gateway.PlainHTTP, gateway.TLSCertificateFile, gateway.TLSKeyFile)
}

func (v *validator) checkTLS(section string, isPlainHTTP bool, certificateFile, keyFile string) {
	if isPlainHTTP {
		v.require(certificateFile == "" && keyFile == "", "%s.plain_http excludes %[1]s.tls_certificate_file and %[1]s.tls_key_file", section)
		return
	}
	v.require(certificateFile != "" && keyFile != "",
		"%s.tls_certificate_file and %[1]s.tls_key_file are required; behind a proxy that terminates TLS, set %[1]s.plain_http instead", section)
}

func (c *Config) validateRelay(v *validator) {
	relay := &c.Relay
	v.require(len(relay.Advertise) <= control.MaxRelayAddresses, "relay.advertise has %d items, expected at most %d", len(relay.Advertise), control.MaxRelayAddresses)
	for _, address := range relay.Advertise {
		v.checkAdvertised("relay.advertise", address)
	}
	v.checkAdvertised("relay.internal_advertise", relay.InternalAdvertise)
	v.checkAdvertised("relay.backbone_advertise", relay.BackboneAdvertise)
	v.require(relay.Capacity >= 1, "relay.capacity is %d, expected at least 1", relay.Capacity)
	v.require(relay.ShardCount >= 0 && relay.ShardCount <= maxShardCount, "relay.shard_count is %d, expected 0 to %d", relay.ShardCount, maxShardCount)
	v.require(relay.MaxShows >= 1, "relay.max_shows is %d, expected at least 1", relay.MaxShows)
	v.require(relay.MaxHosts >= 1, "relay.max_hosts is %d, expected at least 1", relay.MaxHosts)
	v.require(relay.MaxCacheMiB >= 1 && relay.MaxCacheMiB <= maxCacheMiB, "relay.max_cache_mib is %d, expected 1 to %d", relay.MaxCacheMiB, maxCacheMiB)
	v.require(relay.FanOut >= 1, "relay.fan_out is %d, expected at least 1", relay.FanOut)
	v.require(relay.MaxSessionsPerSubject >= 0, "relay.max_sessions_per_subject is %d, expected at least 0", relay.MaxSessionsPerSubject)
	v.require(relay.DrainTimeout >= 0, "relay.drain_timeout is %s, expected at least 0s", relay.DrainTimeout)
	v.require(relay.SessionLifetime >= time.Second, "relay.session_lifetime is %s, expected at least 1s", relay.SessionLifetime)
	v.require(relay.SessionLifetime <= 8760*time.Hour, "relay.session_lifetime is %s, expected at most 8760h", relay.SessionLifetime)
}

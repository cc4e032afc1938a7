// Package config defines a node's configuration: one strict YAML file with environment overrides.
// Default ports differ by role, so the three roles of a host can share one file.
package config

import "time"

// Role is the kind of a node.
type Role string

// The roles.
const (
	RoleGateway Role = "gateway"
	RoleRelay   Role = "relay"
	RoleStore   Role = "store"
	RoleEgress  Role = "egress"
)

// StoreReplicaCount is the number of ticket store replicas in a region.
const StoreReplicaCount = 3

// Config is the configuration file. docs/configuration.md describes each key.
type Config struct {
	Node    Node     `yaml:"node"`
	Log     Log      `yaml:"log"`
	Tokens  Tokens   `yaml:"tokens"`
	Regions []Region `yaml:"regions,omitempty"`
	Gossip  Gossip   `yaml:"gossip"`
	RPC     RPC      `yaml:"rpc"`
	Admin   Admin    `yaml:"admin"`
	Gateway Gateway  `yaml:"gateway"`
	Relay   Relay    `yaml:"relay"`
	Store   Store    `yaml:"store"`
	Shows   Shows    `yaml:"shows,omitempty"`
	Egress  Egress   `yaml:"egress,omitempty"`
	Testing *Testing `yaml:"testing,omitzero"`
}

// Node identifies the node.
type Node struct {
	Name   string `yaml:"name"`
	Region string `yaml:"region"`
	// Zone is empty, or names the machines of the region that can fail together.
	Zone string `yaml:"zone,omitempty"`
	// IP is the default host of every address that other nodes use.
	IP      Address `yaml:"ip"`
	KeyFile string  `yaml:"key_file"`
	// StateDirectory holds a relay's or gateway's copy of the revocations. Nodes may share it.
	StateDirectory string `yaml:"state_directory,omitempty"`
}

// Log configures the log on standard error.
type Log struct {
	Level  string `yaml:"level"`
	Format string `yaml:"format"`
}

// Tokens configures the verification of session tokens.
type Tokens struct {
	PublicKeyFile string `yaml:"public_key_file"`
	JWKSURL       string `yaml:"jwks_url"`
	Issuer        string `yaml:"issuer"`
	Audience      string `yaml:"audience"`
}

// Region describes one region of the deployment. Its addresses are host:port.
type Region struct {
	Name string `yaml:"name"`
	// Entries are the media addresses that the bootstrap document lists.
	Entries []string `yaml:"entries"`
	// Peers are the node RPC addresses of the relays that other regions contact.
	Peers []string `yaml:"peers"`
	// Gateways are the public base URLs to which the browser pages fail over.
	Gateways []string `yaml:"gateways,omitempty"`
}

// Gossip configures membership for relays and gateways.
type Gossip struct {
	Listen    Address  `yaml:"listen"`
	Advertise Address  `yaml:"advertise"`
	Seeds     []string `yaml:"seeds"`
}

// RPC configures the node RPC server.
type RPC struct {
	Listen    Address `yaml:"listen"`
	Advertise Address `yaml:"advertise"`
}

// Admin configures the private HTTP listener.
type Admin struct {
	Listen Address `yaml:"listen"`
	// TokenFile enables the admin API.
	TokenFile string `yaml:"token_file"`
	// BackendTokenFile holds a token that runs shows and revokes tokens, and cannot drain a node.
	BackendTokenFile string `yaml:"backend_token_file,omitempty"`
	// ReadTokenFile holds a third token, which allows only GET requests.
	ReadTokenFile string `yaml:"read_token_file,omitempty"`
	// Pprof serves Go profiles without authentication. It is off because a profile costs CPU time
	// and shows internal state; turn it on to investigate performance. See journal/configuration.md.
	Pprof bool `yaml:"pprof"`
}

// Gateway configures the gateway role.
type Gateway struct {
	Listen             Address `yaml:"listen"`
	TLSCertificateFile string  `yaml:"tls_certificate_file"`
	TLSKeyFile         string  `yaml:"tls_key_file"`
	// PlainHTTP needs no certificate. It is off because requests carry tokens; turn it on behind a
	// proxy that terminates TLS, or on loopback. See journal/configuration.md.
	PlainHTTP      bool `yaml:"plain_http"`
	MaxConnections int  `yaml:"max_connections"`
	// WebhookURL receives the changes of each show's state, signed with the secrets in WebhookSecretFile.
	WebhookURL        string `yaml:"webhook_url,omitempty"`
	WebhookSecretFile string `yaml:"webhook_secret_file,omitempty"`
	// WebhookConcurrency is the highest number of webhooks that await an answer.
	WebhookConcurrency int `yaml:"webhook_concurrency,omitempty"`
}

// Relay configures the relay role.
type Relay struct {
	// Listen is the media address, for UDP and ICE-TCP.
	Listen    Address   `yaml:"listen"`
	Advertise []Address `yaml:"advertise"`
	// InternalAdvertise is the address at which relays of the same region reach Listen.
	InternalAdvertise Address `yaml:"internal_advertise"`
	// BackboneAdvertise is the address at which relays of other regions reach Listen.
	BackboneAdvertise Address `yaml:"backbone_advertise"`
	Capacity          int     `yaml:"capacity"`
	MaxShows          int     `yaml:"max_shows"`
	MaxHosts          int     `yaml:"max_hosts"`
	MaxCacheMiB       int     `yaml:"max_cache_mib"`
	// OriginOnly isolates publishers from viewer load. It is off because the relay then adds no
	// viewer capacity; turn it on for dedicated ingest relays. See journal/configuration.md.
	OriginOnly      bool          `yaml:"origin_only"`
	ShardCount      int           `yaml:"shard_count"` // 0 lets the relay choose.
	FanOut          int           `yaml:"fan_out"`
	GSO             bool          `yaml:"gso"`
	DrainTimeout    time.Duration `yaml:"drain_timeout"`
	SessionLifetime time.Duration `yaml:"session_lifetime"`
	TicketLifetime  time.Duration `yaml:"ticket_lifetime"`
	// MaxSessionsPerSubject bounds the sharing of a token. It is 0, which is unlimited, because many users may have one
	// subject; set it where each has their own, and access is worth money. See journal/configuration.md.
	MaxSessionsPerSubject int `yaml:"max_sessions_per_subject"`
}

// Store configures the ticket store. Every role uses Addresses; only replicas use the rest.
type Store struct {
	// Addresses are the replicas (host:port) in index order, as this node reaches them.
	Addresses []string `yaml:"addresses"`
	// RPCAddresses are the replicas' node RPC addresses, in the same order.
	RPCAddresses []string `yaml:"rpc_addresses"`
	// Zones is empty, or has the replicas' node.zone in the same order. Only warnings depend on it.
	Zones     []string `yaml:"zones,omitempty"`
	Index     int      `yaml:"index"`
	Listen    Address  `yaml:"listen"`
	Directory string   `yaml:"directory"`
}

// Testing enables fault injection, including the admin API's /v1/testing endpoints. It is absent
// by default because it can lose data; liverelay-load sets it. See journal/configuration.md.
type Testing struct {
	FsyncDelayMin      time.Duration `yaml:"fsync_delay_min"`
	FsyncDelayMax      time.Duration `yaml:"fsync_delay_max"`
	LoseUnsyncedWrites bool          `yaml:"lose_unsynced_writes"`
	HistoryFile        string        `yaml:"history_file"`
}

// New returns the defaults that depend on neither the role nor other keys.
func New() *Config {
	return &Config{
		Log:     Log{Level: "info", Format: "text"},
		Gateway: Gateway{MaxConnections: 20_000, WebhookConcurrency: 128},
		Relay: Relay{
			Capacity: 6000, MaxShows: 4096, MaxHosts: 4096, MaxCacheMiB: 2048, FanOut: 20, GSO: true,
			DrainTimeout: 30 * time.Second, SessionLifetime: 12 * time.Hour, TicketLifetime: 10 * time.Minute,
		},
		Store:  Store{Index: -1},
		Egress: Egress{FFmpeg: "ffmpeg", MaxQueueMiB: 10240, MaxLiveShows: 1000},
	}
}

// GetPeerRegions returns the peer addresses of every region except the node's own.
func (c *Config) GetPeerRegions() map[string][]string {
	peers := map[string][]string{}
	for _, region := range c.Regions {
		if region.Name != c.Node.Region {
			peers[region.Name] = region.Peers
		}
	}
	return peers
}

package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const minimalFile = `node:
  name: host-1
  region: eu
  ip: 127.0.0.2
  key_file: region.key
tokens:
  public_key_file: /keys/token.pub
gossip:
  seeds: ["localhost:7810"]
store:
  addresses: ["a:1", "b:1", "[::1]:1"]
`

func loadText(t *testing.T, directory, text string, role Role, environment ...string) (*Config, error) {
	t.Helper()
	path := filepath.Join(directory, "config.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path, role, environment)
}

func checkEqual(t *testing.T, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("actual %+v, expected %+v", actual, expected)
	}
}

func TestDefaults(t *testing.T) {
	directory := t.TempDir()
	config, err := loadText(t, directory, minimalFile+"relay: {listen: ':9000', advertise: [127.0.0.9, '[::1]:443']}", RoleRelay)
	checkEqual(t, err, nil)
	checkEqual(t, config.Node.KeyFile, filepath.Join(directory, "region.key"))
	checkEqual(t, config.Tokens.PublicKeyFile, "/keys/token.pub")
	checkEqual(t, config.RPC.Advertise.String(), "127.0.0.2:7811")
	checkEqual(t, config.Admin.Listen.String(), "127.0.0.1:7812")
	checkEqual(t, config.Relay.Listen.String(), "[::]:9000")
	checkEqual(t, config.Relay.Advertise[0].String(), "127.0.0.9:9000")
	checkEqual(t, config.Relay.Advertise[1].String(), "[::1]:443")
	checkEqual(t, config.Relay.InternalAdvertise.String(), "127.0.0.2:9000")
	checkEqual(t, config.Relay.GSO, true)
	checkEqual(t, config.Store.RPCAddresses, []string{"a:7831", "b:7831", "[::1]:7831"})
	checkEqual(t, config.Testing == nil, true)
}

func TestEnvironmentOverridesFile(t *testing.T) {
	config, err := loadText(t, t.TempDir(), minimalFile, RoleRelay,
		"LIVERELAY_NODE_NAME=007", "LIVERELAY_RELAY_GSO=false", "LIVERELAY_RELAY_DRAIN_TIMEOUT=1m", "LIVERELAY_RELAY_CAPACITY=12",
		"LIVERELAY_GOSSIP_SEEDS=a:1, b:2", "LIVERELAY_RELAY_ADVERTISE=::1", "LIVERELAY_REGIONS=[{name: eu}, {name: us, peers: ['c:3']}]",
		"LIVERELAY_SHOWS_VOTERS=[{region: eu, index: 0, address: 'a:1'}, {region: eu, index: 1, address: 'b:1'}, {region: us, index: 0, address: 'c:1'}]",
		"LIVERELAY_CONFIG=other.yaml", "LIVERELAY_RELAY_SERVICE_HOST=127.0.0.1", "LIVERELAY_GATEWAY_PORT=tcp://127.0.0.1:443", "NODE_NAME=other")
	checkEqual(t, err, nil)
	checkEqual(t, []any{config.Node.Name, config.Relay.GSO, config.Relay.DrainTimeout, config.Relay.Capacity}, []any{"007", false, time.Minute, 12})
	checkEqual(t, config.Gossip.Seeds, []string{"a:1", "b:2"})
	checkEqual(t, config.Relay.Advertise[0].String(), "[::1]:7800")
	checkEqual(t, config.GetPeerRegions(), map[string][]string{"us": {"c:3"}})
}

func TestEquivalentFiles(t *testing.T) {
	directory := t.TempDir()
	expected, err := loadText(t, directory, minimalFile, RoleRelay)
	checkEqual(t, err, nil)
	encoded, err := expected.EncodeYAML()
	checkEqual(t, err, nil)
	for name, text := range map[string]string{
		"encoded":          string(encoded),
		"BOM and CRLF":     "\uFEFF" + strings.ReplaceAll(minimalFile, "\n", " \r\n\r\n"),
		"UTF-16":           "\xff\xfe" + strings.Join(strings.Split(minimalFile, ""), "\x00") + "\x00",
		"document markers": "# comment\n---\n" + minimalFile + "...\n",
		"empty section":    minimalFile + "relay:\n  # capacity: 1\n",
		"comments":         minimalFile + "relay:\n  # first\n  capacity: 6000 # second\n  # third\n  fan_out: '20'\n",
		"empty value":      minimalFile + "relay:\n  gso:\n  listen:\n",
	} {
		t.Run(name, func(t *testing.T) {
			actual, err := loadText(t, directory, text, RoleRelay)
			checkEqual(t, err, nil)
			checkEqual(t, actual, expected)
		})
	}
}

func TestEmptyFileKeepsDefaults(t *testing.T) {
	for _, text := range []string{"", "# comment\n", "---\n"} {
		config := New()
		checkEqual(t, decodeYAML([]byte(text), config), nil)
		checkEqual(t, config, New())
	}
}

func TestErrorNamesItsCause(t *testing.T) {
	for _, test := range []struct {
		role                     Role
		text, variable, expected string
	}{
		{RoleRelay, "relay: {capacty: 1}", "", `unknown field "capacty"`},
		{RoleRelay, "node: {name: other}", "", `"node" already defined`},
		{RoleRelay, "---\nrelay: {capacity: 1}", "", "second YAML document"},
		{RoleRelay, "relay: {drain_timeout: 30}", "", "drain_timeout"},
		{RoleRelay, "relay: {session_lifetime: 1d}", "", `"1d"`},
		{RoleRelay, "relay: {capacity: 0}", "", "relay.capacity is 0"},
		{RoleRelay, "relay: {capacity: 6.000}", "", "6.000"},
		{RoleRelay, "relay: {advertise: [relay.example.com]}", "", "no host name"},
		{RoleRelay, "relay: {advertise: [0.0.0.0]}", "", "relay.advertise has the IP 0.0.0.0"},
		{RoleRelay, "regions: [{name: us, peers: ['a:1']}]", "", "regions must include node.region"},
		{RoleRelay, "", "LIVERELAY_NODE_ZONE=eu west", "node.zone"},
		{RoleRelay, "regions: [{name: eu}, {name: us}]", "", "regions[1].peers is required"},
		{RoleRelay, "", "LIVERELAY_RELAY_CAPACTY=1", `no key "capacty"`},
		{RoleRelay, "", "LIVERELAY_RELAY_CAPACITY=many", "LIVERELAY_RELAY_CAPACITY"},
		{RoleRelay, "", "LIVERELAY_NODE_KEY_FILE=", "node.key_file is required"},
		{RoleRelay, "", "LIVERELAY_TOKENS_JWKS_URL=http://example.com/jwks", "expected an https URL"},
		{RoleRelay, "", "LIVERELAY_GOSSIP_SEEDS=host", "gossip.seeds[0]"},
		{RoleRelay, "", "LIVERELAY_STORE_ADDRESSES=a:1,a:1,b:1", `"a:1" more than once`},
		{RoleGateway, "", "", "gateway.tls_certificate_file"},
		{RoleStore, "", "", "store.index"},
	} {
		if _, err := loadText(t, t.TempDir(), minimalFile+test.text, test.role, test.variable); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%+v: err = %v", test, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(minimalFile, "RELAY_ADVERTISE=[::1]:1,:2")
	f.Add("relay: {listen: ':1', capacity: 5}\nregions: [{name: a}]", "TESTING_FSYNC_DELAY_MAX=1s")
	f.Fuzz(func(t *testing.T, text, variable string) {
		config := New()
		if decodeYAML([]byte(text), config) != nil || config.applyEnvironment([]string{EnvironmentPrefix + variable}) != nil {
			return
		}
		config.applyDefaults(RoleRelay)
		if config.validate(RoleRelay) == nil && !config.Relay.Advertise[0].IsValid() {
			t.Fatalf("accepted the advertised address %v", config.Relay.Advertise[0])
		}
	})
}

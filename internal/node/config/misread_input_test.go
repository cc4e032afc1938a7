package config

import (
	"strings"
	"testing"
)

func TestStringsKeepTheirText(t *testing.T) {
	for source, expected := range map[string]string{
		"0123456": "0123456", "1.10": "1.10", "010 # comment": "010", "0x1F": "0x1F", "1_000": "1_000", "1e3": "1e3",
		"+1": "+1", "True": "True", ".inf": ".inf", "123456789012345678901234567890": "123456789012345678901234567890",
		"'010'": "010", `"a\tb # c"`: "a\tb # c", "https://a/#b # c": "https://a/#b", "'it''s: [x]'": "it's: [x]",
		"": "", "''": "", "~": "", "!!str 010": "010", "&name 010": "010", "\n    010": "010",
		">-\n    a\n    b": "a b", "|-\n    010": "010", "a\n    b": "a b", "2026-01-02": "2026-01-02", "---a": "---a",
		`"Soci\u00e9t\u00e9"`: "Société", `"\u00e9"`: "é", `"a\u0026b\x41"`: "a&bA", "--- x": "--- x",
	} {
		config := New()
		if err := decodeYAML([]byte("tokens:\n  audience: "+source+"\n  issuer: x\n"), config); err != nil || config.Tokens.Audience != expected {
			t.Errorf("%q: audience = %q, err = %v, expected %q", source, config.Tokens.Audience, err, expected)
			continue
		}
		encoded, err := config.EncodeYAML()
		checkEqual(t, err, nil)
		decoded := New()
		checkEqual(t, decodeYAML(encoded, decoded), nil)
		checkEqual(t, decoded.Tokens, config.Tokens)
	}
	config := New()
	checkEqual(t, decodeYAML([]byte("node: {name: &name 010, region: *name}\ngossip: {seeds: [01, 'a:1']}"), config), nil)
	checkEqual(t, []string{config.Node.Name, config.Node.Region, config.Gossip.Seeds[0], config.Gossip.Seeds[1]},
		[]string{"010", "010", "01", "a:1"})
	for _, text := range []string{"tokens: {audience: [a, b]}", "tokens: {audience: {a: b}}"} {
		if decodeYAML([]byte(text), New()) == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestOnlyKubernetesServiceVariablesAreSkipped(t *testing.T) {
	for _, variable := range strings.Fields(`SERVICE_HOST=10.0.0.1 SERVICE_PORT=443 SERVICE_PORT_MEDIA_UDP=7800
		PORT=udp://10.0.0.1:7800 PORT_7800_UDP=udp://10.0.0.1:7800 PORT_443_TCP_PROTO=tcp PORT_443_TCP_PORT=443
		PORT_443_TCP_ADDR=10.0.0.1 ADMIN_PORT=tcp://10.0.0.1:7812`) {
		checkEqual(t, New().applyEnvironment([]string{"LIVERELAY_RELAY_" + variable}), nil)
	}
	for _, variable := range strings.Fields("LISTEN_PORT=443 PORT=443 SERVICE=a SERVICE_NAME=a PORT_RANGE=1-2") {
		if New().applyEnvironment([]string{"LIVERELAY_RELAY_" + variable}) == nil {
			t.Errorf("LIVERELAY_RELAY_%s was accepted", variable)
		}
	}
}

func TestErrorForAWrongTypeShowsItsLine(t *testing.T) {
	for _, line := range []string{"gso: off", "gso: 0", `gso: "false"`, "shard_count: two"} {
		err := decodeYAML([]byte("relay:\n  origin_only: True\n  "+line+"\n"), New())
		if err == nil || !strings.Contains(err.Error(), "[3:") || !strings.Contains(err.Error(), line) {
			t.Errorf("err = %v, expected line 3 with %q", err, line)
		}
	}
}

func TestErrorForAnAmbiguousIntegerShowsItsLine(t *testing.T) {
	for _, line := range []string{"index: 6_000", "index: 6.000", "index: 1e3"} {
		err := decodeYAML([]byte("store:\n  "+line+"\n"), New())
		if err == nil || !strings.Contains(err.Error(), "[2:") || !strings.Contains(err.Error(), line) {
			t.Errorf("err = %v, expected line 2 with %q", err, line)
		}
	}
}

func TestErrorForADurationShowsItsLineAndTheUnits(t *testing.T) {
	for _, line := range []string{"retention: 90d", "retention: 90", "retention: 90 days", `retention: "1w"`} {
		err := decodeYAML([]byte("egress:\n  "+line+"\n"), New())
		if err == nil || !strings.Contains(err.Error(), "[2:") || !strings.Contains(err.Error(), line) || !strings.Contains(err.Error(), "2160h") {
			t.Errorf("err = %v, expected line 2 with %q and an example", err, line)
		}
	}
}

func TestS3URLNeedsAValidBucketAndPrefix(t *testing.T) {
	for path, isValid := range map[string]bool{
		"/shop": true, "/shop/": true, "/shop/eu/live/": true,
		"/": false, "/s": false, "/my shop": false, "/shop//eu": false, "/shop/../eu": false, "/shop/./eu": false, "/shop/eu#1": false,
	} {
		c, v := New(), &validator{}
		c.Egress.PlainHTTP, c.Egress.S3KeyFile, c.Egress.S3URL = true, "s3.key", "https://s3.example.com"+path
		if c.validateEgress(v); (v.errors == nil) != isValid {
			t.Errorf("%q: errors = %v, expected isValid = %t", path, v.errors, isValid)
		}
	}
}

func TestMistypedRegionOfAVoterIsNamedAsAWitness(t *testing.T) {
	if description, _ := makeVoterConfig("abc", "abx").DescribeVoters(); !strings.Contains(description, "x/0 as a witness") {
		t.Errorf("description = %q, expected it to name x/0 as a witness", description)
	}
}

func TestTaggedScalarForAListIsAnError(t *testing.T) {
	const line = "addresses: !!str a"
	if err := decodeYAML([]byte("store:\n  "+line+"\n"), New()); err == nil || !strings.Contains(err.Error(), line) {
		t.Errorf("err = %v, expected %q", err, line)
	}
}

func TestErrorsOmitConfiguredURLs(t *testing.T) {
	const url = "http://user:secret@example.test/secret?key=secret"
	for text, expected := range map[string]string{
		"gateway:\n  webhook_url: " + url + "\n  lissten: 3\n":                       `[3:3] unknown field "lissten"`,
		"gateway:\n  max_connections: many\n  webhook_url: '" + url + "'\n":          "invalid integer many",
		"gateway:\n  webhook_url: \"" + url + "\n":                                   "[2:16]",
		"gateway:\n  webhook_url: !!str " + url + "\nstore:\n  addresses: !!str a\n": "addresses: !!str a",
		"tokens:\n  jwks_url: " + url + "\n":                                         "tokens.jwks_url is",
	} {
		_, err := loadText(t, t.TempDir(), text, RoleGateway)
		if err == nil || strings.Contains(err.Error(), "secret") || !strings.Contains(err.Error(), expected) {
			t.Errorf("err = %v, expected %q without the URL", err, expected)
		}
	}
}

func TestErrorsOmitTheContentOfASecretFile(t *testing.T) {
	for _, text := range []string{
		"whsec_secret\n",
		"-----BEGIN PRIVATE KEY-----\nsecret\n-----END PRIVATE KEY-----\n",
		"{\n  \"kind\": \"keys\",\n  \"private_key\": \"secret\"\n}\n",
	} {
		if _, err := loadText(t, t.TempDir(), text, RoleRelay); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("err = %v, expected an error without the file's content", err)
		}
	}
}

func TestKeyFileContentAsAPathIsRefusedWithoutItsText(t *testing.T) {
	_, err := loadText(t, t.TempDir(), minimalFile, RoleRelay, "LIVERELAY_NODE_KEY_FILE={\nsecret\n}")
	if err == nil || strings.Contains(err.Error(), "secret") {
		t.Errorf("err = %v, expected an error without the value", err)
	}
}

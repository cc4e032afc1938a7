# One region on three hosts, one in each zone. Each host runs a store replica, a relay and a gateway from this file.
# Relative paths start at this file's directory. docs/configuration.md describes every key.

node:
  region: eu
  zone: eu-a # Per host: its availability zone. Without zones, remove this key and store.zones.
  ip: 10.0.0.1 # Per host: its address in the private network.
  key_file: region-eu.key # From `liverelay keys generate`.
  state_directory: /var/lib/liverelay # The relay's and gateway's copies of the revocations.

tokens:
  public_key_file: token.pub
  # jwks_url: https://auth.example.com/.well-known/jwks.json

regions:
  - name: eu
    # Where the SDK starts: public media addresses of relays, or DNS names for them.
    entries: ["203.0.113.1:7800", "203.0.113.2:7800", "203.0.113.3:7800"]
    # The relays that other regions contact.
    peers: ["10.0.0.1:7811", "10.0.0.2:7811", "10.0.0.3:7811"]

# With several regions, name the stores that hold the registry, the same on every node. See docs/registry.md.
# shows:
#   voters:
#     - {region: eu, index: 0, address: "10.0.0.1:7831"}
#     - {region: us, index: 0, address: "10.1.0.1:7831", zone: us-a}
#     - {region: ap, index: 0, address: "10.2.0.1:7831", zone: ap-a}

gossip:
  seeds: ["10.0.0.1:7810", "10.0.0.2:7810", "10.0.0.3:7810"]

admin:
  listen: 127.0.0.1 # For a Prometheus server on another host, use the private address.
  token_file: admin.token

gateway:
  listen: ":8443"
  tls_certificate_file: tls.crt
  tls_key_file: tls.key

relay:
  advertise: ["203.0.113.1"] # Per host: its public address, by default with the port of relay.listen. An IPv6 address may follow.
  capacity: 6000 # Viewers. At 2 Mbit/s each, this needs a 12 Gbit/s link plus headroom.

# Only for `liverelay egress`, which records shows and serves HLS and thumbnails. See docs/egress.md.
egress:
  tls_certificate_file: tls.crt
  tls_key_file: tls.key
  s3_url: https://s3.eu-central-1.amazonaws.com/example-recordings
  s3_key_file: s3.key # One line: ACCESS_KEY_ID:SECRET_ACCESS_KEY
  # retention: 2160h # 90 days. By default nothing is deleted.

store:
  addresses: ["10.0.0.1:7830", "10.0.0.2:7830", "10.0.0.3:7830"]
  zones: [eu-a, eu-b, eu-c] # Their node.zone, which `liverelay validate` compares.
  index: 0 # Per host: its index in store.addresses.
  directory: /var/lib/liverelay/store

# Shared by all services of compose.yaml, which sets the per-node keys as environment variables.
node:
  region: local
  key_file: /keys/region-local.key
tokens:
  public_key_file: /keys/token.pub
regions:
  - name: local
    entries: ["127.0.0.1:7801", "127.0.0.1:7802", "127.0.0.1:7803"]
gossip:
  seeds: ["172.28.78.21:7810", "172.28.78.22:7810", "172.28.78.23:7810"]
admin:
  token_file: /keys/admin.token
gateway:
  listen: ":8080"
  plain_http: true # The port is published on the host's loopback address only.
store:
  addresses: ["172.28.78.11:7830", "172.28.78.12:7830", "172.28.78.13:7830"]
  directory: /var/lib/liverelay/store

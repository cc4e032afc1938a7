node:
  region: eu
  key_file: /etc/liverelay/keys/region-eu.key
log:
  format: json
tokens:
  public_key_file: /etc/liverelay/keys/token.pub
regions:
  - name: eu
    entries: ["relays.eu.example.com:7800"] # A public DNS name for several relay hosts.
gossip:
  seeds: ["relay.liverelay.svc.cluster.local:7810"]
admin:
  token_file: /etc/liverelay/keys/admin.token
gateway:
  tls_certificate_file: /etc/liverelay/tls/tls.crt
  tls_key_file: /etc/liverelay/tls/tls.key
egress:
  tls_certificate_file: /etc/liverelay/tls/tls.crt
  tls_key_file: /etc/liverelay/tls/tls.key
  s3_url: https://s3.eu-central-1.amazonaws.com/example-recordings
  s3_key_file: /etc/liverelay/s3/s3.key
store:
  addresses:
    - store-0.store.liverelay.svc.cluster.local:7830
    - store-1.store.liverelay.svc.cluster.local:7830
    - store-2.store.liverelay.svc.cluster.local:7830
  directory: /var/lib/liverelay/store

port: 7880
bind_addresses: [127.0.0.1]
logging: { level: error }
keys: { benchmark: only-for-a-benchmark-on-loopback-0 }
rtc:
  udp_port: 7882
  node_ip: 127.0.0.1
  use_external_ip: false
  enable_loopback_candidate: true
  # Nothing listens there. It replaces the public STUN servers.
  stun_servers: ["127.0.0.1:3478"]
  batch_io: { batch_size: 128, max_flush_interval: 2ms }

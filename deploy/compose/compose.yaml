# One region on one machine, for evaluation. From this directory:
#   docker compose up --build --detach
#   docker compose run --rm keys token --key /keys/token.key --show demo --role publisher
# Checked with `docker compose config`, and by running each service's command as a plain process.
# Not run with a Docker engine.
name: liverelay

x-node: &node
  image: liverelay
  pull_policy: never
  restart: unless-stopped
  stop_grace_period: 45s # Must exceed relay.drain_timeout.
  depends_on:
    keys: {condition: service_completed_successfully}
  configs: [liverelay.yaml]
  volumes: ["keys:/keys:ro"]

x-store: &store
  <<: *node
  command: [store, --config, /liverelay.yaml]

x-relay: &relay
  <<: *node
  command: [relay, --config, /liverelay.yaml]

services:
  keys:
    image: liverelay
    build: {context: ../.., dockerfile: deploy/Dockerfile}
    command: [keys, generate, --dir, /keys, --region, local]
    network_mode: none
    volumes: ["keys:/keys"]

  gateway:
    <<: *node
    command: [gateway, --config, /liverelay.yaml]
    environment: {LIVERELAY_NODE_NAME: gateway, LIVERELAY_NODE_IP: 172.28.78.31}
    networks: {default: {ipv4_address: 172.28.78.31}}
    ports: ["127.0.0.1:8080:8080"]

  relay-1:
    <<: *relay
    environment: {LIVERELAY_NODE_NAME: relay-1, LIVERELAY_NODE_IP: 172.28.78.21, LIVERELAY_RELAY_ADVERTISE: "127.0.0.1:7801"}
    networks: {default: {ipv4_address: 172.28.78.21}}
    ports: ["127.0.0.1:7801:7800/udp", "127.0.0.1:7801:7800/tcp"]

  relay-2:
    <<: *relay
    environment: {LIVERELAY_NODE_NAME: relay-2, LIVERELAY_NODE_IP: 172.28.78.22, LIVERELAY_RELAY_ADVERTISE: "127.0.0.1:7802"}
    networks: {default: {ipv4_address: 172.28.78.22}}
    ports: ["127.0.0.1:7802:7800/udp", "127.0.0.1:7802:7800/tcp"]

  relay-3:
    <<: *relay
    environment: {LIVERELAY_NODE_NAME: relay-3, LIVERELAY_NODE_IP: 172.28.78.23, LIVERELAY_RELAY_ADVERTISE: "127.0.0.1:7803"}
    networks: {default: {ipv4_address: 172.28.78.23}}
    ports: ["127.0.0.1:7803:7800/udp", "127.0.0.1:7803:7800/tcp"]

  store-1:
    <<: *store
    environment: {LIVERELAY_NODE_NAME: store-1, LIVERELAY_NODE_IP: 172.28.78.11, LIVERELAY_STORE_INDEX: "0"}
    networks: {default: {ipv4_address: 172.28.78.11}}
    volumes: ["keys:/keys:ro", "store-1:/var/lib/liverelay"]

  store-2:
    <<: *store
    environment: {LIVERELAY_NODE_NAME: store-2, LIVERELAY_NODE_IP: 172.28.78.12, LIVERELAY_STORE_INDEX: "1"}
    networks: {default: {ipv4_address: 172.28.78.12}}
    volumes: ["keys:/keys:ro", "store-2:/var/lib/liverelay"]

  store-3:
    <<: *store
    environment: {LIVERELAY_NODE_NAME: store-3, LIVERELAY_NODE_IP: 172.28.78.13, LIVERELAY_STORE_INDEX: "2"}
    networks: {default: {ipv4_address: 172.28.78.13}}
    volumes: ["keys:/keys:ro", "store-3:/var/lib/liverelay"]

configs:
  liverelay.yaml: {file: liverelay.yaml}

networks:
  default:
    ipam:
      config: [{subnet: 172.28.78.0/24}]

volumes: {keys: {}, store-1: {}, store-2: {}, store-3: {}}

#!/usr/bin/env bash
# Usage: build.sh OUTPUT_FILE
# Builds liverelay with the Raft store, for `liverelay-load run --liverelay`. An overlay replaces the two
# constructor calls in package node, so the product needs no hook for this experiment.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
temporary=$(mktemp -d)
trap 'rm -rf "$temporary"' EXIT

for file in store.go store_client.go; do
  sed -E -e 's/(replica|quorum)\.New(Server|Client)\(/raftstore.New\2(/' \
    -e 's|^import \($|&"github.com/liverelay/liverelay/experiments/raftstore"|' \
    "$root/internal/node/$file" >"$temporary/$file"
done
cat >"$temporary/overlay.json" <<JSON
{"Replace": {
  "$root/internal/node/store.go": "$temporary/store.go",
  "$root/internal/node/store_client.go": "$temporary/store_client.go"
}}
JSON
export GOWORK="$temporary/go.work"
go work init "$root" "$root/experiments"
go build -overlay "$temporary/overlay.json" -o "$1" github.com/liverelay/liverelay/cmd/liverelay

#!/bin/sh
# Runs the shop on a new `liverelay dev` cluster until Ctrl-C. Usage: run.sh [PORT]
set -eu
address=127.0.0.1:${1:-8080}
cd "$(dirname "$0")/../.."
command -v go >/dev/null || { echo "go is not on PATH: install Go 1.26 or later" >&2; exit 1; }
directory=$(mktemp -d)
trap 'kill ${shop:-} ${cluster:-} 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
trap 'exit 0' HUP INT TERM

echo "Building and starting a cluster in $directory"
go build -o "$directory/" ./cmd/liverelay ./examples/shop
od -An -N12 -tx1 /dev/urandom | tr -d ' ' >"$directory/seller.password"
"$directory/liverelay" dev --state-dir "$directory" --webhook-url "http://$address/webhooks" >"$directory/dev.txt" &
cluster=$!
until [ -e "$directory/cluster.json" ]; do
	kill -0 "$cluster" 2>/dev/null
	sleep 0.1
done
"$directory/shop" -listen "$address" -directory "$directory" &
shop=$!
wait "$shop"

#!/usr/bin/env bash
# Runs one seed of a fleet simulation as WebAssembly, where the seed determines the whole run, and prints its events.
set -euo pipefail
cd "$(dirname "$0")/.."

seed=${1:?usage: run-fleet-seed.sh SEED [TEST_NAME]}
test_name=${2:-TestFleetRecoversFromRandomFaults}
build_directory=$(mktemp -d)
trap 'rm -r "$build_directory"' EXIT

GOOS=js GOARCH=wasm go test -c -trimpath -o "$build_directory/relay.wasm" ./internal/relay
node scripts/run-deterministically.cjs "$(go env GOROOT)/lib/wasm/wasm_exec.js" "$build_directory/relay.wasm" "$seed" \
	-test.v -test.run "^$test_name\$" -first-seed "$seed" -fleet-seeds 1 -print-events

#!/usr/bin/env bash
# Runs each fuzz target for the given time. Go saves a failing input in the package's testdata directory.
# Usage: fuzz.sh TIME
set -euo pipefail

grep -r -o --include '*_test.go' '^func Fuzz[A-Za-z0-9_]*' internal | while IFS=': ' read -r path _ target; do
  printf '%s: ' "$target"
  go test "./$(dirname "$path")" -run '^$' -fuzz "^$target\$" -fuzztime "$1" | grep -v -e '^fuzz: ' -e '^PASS'
done

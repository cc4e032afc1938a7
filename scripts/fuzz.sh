#!/usr/bin/env bash
# Runs each fuzz target for the given time, on two cores. Go saves a failing input in the package's testdata directory.
# Usage: fuzz.sh TIME
set -euo pipefail

# Usage: fuzz_target TIME PATH:func NAME
fuzz_target() {
  local output exit_code=0
  output=$(go test "./${2%/*}" -run '^$' -fuzz "^$3\$" -fuzztime "$1" -parallel 2 2>&1) || exit_code=$?
  echo "$3: $(grep -v -e '^fuzz: ' -e '^PASS' <<<"$output")"
  return $exit_code
}
export -f fuzz_target

core_count=$(nproc 2>/dev/null || sysctl -n hw.ncpu)
grep -r -o --include '*_test.go' '^func Fuzz[A-Za-z0-9_]*' internal |
  xargs -n 2 -P $(((core_count + 1) / 2)) bash -c 'fuzz_target "$@"' bash "$1"

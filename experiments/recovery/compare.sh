#!/usr/bin/env bash
# Runs TestNoticedFaults on variants of the SDK's recovery. journal/recovery-timing.md and conditional-resume.md have the results.
# Usage: experiments/recovery/compare.sh TRIAL_COUNT FAULT_PATTERN VARIANT[+VARIANT]...
set -euo pipefail
cd "$(dirname "$0")/../.."

viewer=internal/native/viewer
# Each variant is a file and a sed expression.
declare -A variants=(
  [no-credit]="internal/relay/native/path.go s/p.state = pathProven//"
  [no-wait]="$viewer/move_timing.go s/Pause = [0-9]* /Pause = 0 /"
  [long-wait]="$viewer/move_timing.go s/maxRelayPause = 340/maxRelayPause = 450/"
  [no-speculation]="$viewer/move_timing.go s/targetCount, max(min/0*targetCount, max(min/"
  [no-condition]="$viewer/move_timing.go s/SilentRelay: r.relay.id/SilentRelay: 0/"
  [one-target]="$viewer/move_timing.go s/targetCount = min(2/targetCount = min(1, 2/"
  [never-decline]="$viewer/resume.go s/if t.state.isSpeculative() .*/if false {/"
  [one-copy]="$viewer/restart.go s/copyCount = paddedCopyCount/copyCount = 1/"
  [eight-copies]="$viewer/restart.go s/copyCount = paddedCopyCount/copyCount = 8/"
)

trial_count=$1
fault_pattern=$2
shift 2
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

for combination in "$@"; do
  declare -A edited=()
  for name in ${combination//+/ }; do
    [[ $name == product ]] && continue
    read -r path expression <<<"${variants[$name]}"
    sed "$expression" "${edited[$path]:-$path}" >"$directory/$name.go"
    if cmp -s "${edited[$path]:-$path}" "$directory/$name.go"; then
      echo "variant $name no longer matches $path" >&2
      exit 1
    fi
    edited[$path]=$directory/$name.go
  done
  replacements=$(for path in "${!edited[@]}"; do printf ',"%s":"%s"' "$path" "${edited[$path]}"; done)
  echo "{\"Replace\": {${replacements#,}}}" >"$directory/overlay.json"
  # A variant may miss the test's limits.
  { go test -overlay "$directory/overlay.json" -vet off ./internal/relay -timeout 0 -v \
    -run "TestNoticedFaults/($fault_pattern)" -trials "$trial_count" || true; } |
    sed -n "s/.*go:[0-9]*: \(.*noticed by\)/$combination: \1/p"
done

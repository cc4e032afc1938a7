#!/bin/bash
# Usage: variant.sh OUTPUT [CONSTANT=VALUE ...]
# Builds this experiment with other values for constants of internal/congestion.
set -euo pipefail
output=$(realpath "$1")
shift
cd "$(dirname "$0")"
package=$(realpath ../../internal/congestion)
copy=$(mktemp -d)
trap 'rm -r "$copy"' EXIT
cp "$package"/*.go "$copy"
for assignment in "$@"; do
  pattern="^\s+${assignment%%=*} += .*"
  grep -qE "$pattern" "$copy"/*.go || { echo "unknown constant in $assignment" >&2; exit 1; }
  sed -Ei "s|$pattern|$assignment|" "$copy"/*.go
done
entries=$(for file in "$package"/*.go; do echo "\"$file\": \"$copy/${file##*/}\""; done | paste -sd,)
echo "{\"Replace\": {$entries}}" >"$copy/overlay.json"
go build -overlay "$copy/overlay.json" -o "$output" .

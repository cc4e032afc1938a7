#!/usr/bin/env bash
# Usage: experiments/repeatable-simulation/build.sh OUTPUT_FILE
# Builds the tests of internal/relay with patched copies of some standard library files. See README.md.
set -euo pipefail

patch_file=$(realpath "$(dirname "$0")/go1.26.patch")
source_directory=$(go env GOROOT)/src
overlay_directory=$(mktemp -d)
trap 'rm -r "$overlay_directory"' EXIT

replacements=
while read -r file; do
  install -D -m 644 "$source_directory/$file" "$overlay_directory/$file"
  replacements+=",\"$source_directory/$file\":\"$overlay_directory/$file\""
done < <(sed -n 's,^+++ b/,,p' "$patch_file")
patch --quiet -d "$overlay_directory" -p1 <"$patch_file"
echo "{\"Replace\":{${replacements#,}}}" >"$overlay_directory/overlay.json"
go test -c -vet=off -overlay "$overlay_directory/overlay.json" -o "$1" ./internal/relay

#!/usr/bin/env bash
# Writes one archive per platform, and their checksums, to dist/.
# Usage: build-release.sh VERSION OS/ARCH...
set -euo pipefail

version=$1
shift
rm -rf dist
for platform in "$@"; do
  name=liverelay-$version-${platform/\//-}
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath \
    -ldflags "-s -w -X $(go list -m)/internal/node/version.release=$version" -o "dist/$name/" ./cmd/...
  tar -cf - -T scripts/release-files.txt | tar -C "dist/$name" -xf -
  tar -C dist -czf "dist/$name.tar.gz" "$name"
  rm -r "dist/$name"
done
cd dist
shasum -a 256 -- *.tar.gz | tee SHA256SUMS

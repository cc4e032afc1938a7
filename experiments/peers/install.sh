#!/usr/bin/env bash
# Usage: install.sh DIRECTORY [SRS_REPOSITORY]
# Puts srs, mediamtx and livekit-server into DIRECTORY/bin. It needs git, Go, micromamba, and Debian's
# g++ make cmake automake tclsh pkg-config unzip patch nasm perl.
set -euo pipefail
readonly SRS_TAG=v7.0-r0 MEDIAMTX_VERSION=1.17.1 LIVEKIT_VERSION=v1.13.11
mkdir -p "$1/bin"
directory=$(realpath "$1")
srs_repository=${2:-https://github.com/ossrs/srs}

micromamba create --yes --quiet --prefix "$directory/mediamtx" --override-channels --channel conda-forge "mediamtx=$MEDIAMTX_VERSION"
cp "$directory/mediamtx/bin/mediamtx" "$directory/bin/"

# `go install` refuses LiveKit's replace directives, so this builds in the module's directory.
cd "$directory"
go mod download "github.com/livekit/livekit-server@$LIVEKIT_VERSION"
CGO_ENABLED=0 go build -C "$(go env GOMODCACHE)/github.com/livekit/livekit-server@$LIVEKIT_VERSION" -o "$directory/bin/livekit-server" ./cmd/server

[ -d srs ] || git clone --quiet --branch "$SRS_TAG" --config advice.detachedHead=false "$srs_repository" srs
cd srs/trunk
# SRS builds with -O0 by default, which the later flag overrides. Without nasm, its SRTP would not use AES instructions.
./configure --jobs="$(nproc)" --sanitizer=off --ssl-local=on --extra-flags=-O2
make -j"$(nproc)"
cp objs/srs "$directory/bin/"

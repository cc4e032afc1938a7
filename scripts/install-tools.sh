#!/usr/bin/env bash
# Installs the tools that `make lint` and `make test` use, unless they are already on PATH.
# Usage: install-tools.sh TOOLS_DIRECTORY lint|test
set -euo pipefail

tools_directory=$1
golangci_lint_version=2.15.0

has_program() { command -v "$1" >/dev/null; }

# Usage: install_debian_packages PROGRAM PACKAGE...
install_debian_packages() {
  local program=$1 sudo=()
  shift
  has_program "$program" && return
  if ! has_program apt-get; then
    echo "warning: $program is missing and this is not Debian; install it to run the steps that use it" >&2
    return
  fi
  [ "$(id -u)" = 0 ] || sudo=(sudo)
  "${sudo[@]}" apt-get update -qq
  "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$@" >/dev/null
}

install_lint_tools() {
  if [ "$(golangci-lint version --short 2>/dev/null)" != $golangci_lint_version ]; then
    GOBIN=$tools_directory/bin go install "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$golangci_lint_version"
  fi
  install_debian_packages npm npm
}

install_test_tools() {
  install_debian_packages cc gcc libc6-dev
  install_debian_packages chromium chromium
  install_debian_packages ip iproute2
  install_debian_packages nft nftables
  # Ingest is also tested with the ffmpeg that the container image has.
  install_debian_packages /usr/bin/ffmpeg ffmpeg
  # Recordings are tested against a real S3 server.
  if ! has_program minio && has_program micromamba; then
    micromamba create -y -q -p "$tools_directory/s3" -c conda-forge minio-server
    mkdir -p "$tools_directory/bin"
    ln -sf ../s3/bin/minio "$tools_directory/bin/minio"
  fi
  # Debian 12's ffmpeg has no WHIP muxer, and its NSS has no DTLS 1.3.
  if [ -x "$tools_directory/media/bin/ffmpeg" ]; then
    return
  elif has_program micromamba; then
    micromamba create -y -q -p "$tools_directory/media" -c conda-forge 'ffmpeg[version=">=8",build="gpl*"]' 'nss>=3.118'
  else
    echo "warning: micromamba is missing; the interoperability tests need ffmpeg 8, NSS 3.118 and minio on PATH" >&2
  fi
}

"install_${2}_tools"

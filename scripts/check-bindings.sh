#!/bin/sh
# Generates the Java and Objective-C bindings of the mobile package, and fails if gobind skips a
# declaration. It works in a temporary module, so that x/mobile is no dependency of liverelay.
# Usage, from the repository root: scripts/check-bindings.sh
set -eu
module=github.com/liverelay/liverelay
repository=$PWD
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT
cp go.mod go.sum "$output_directory"
cd "$output_directory"
go mod edit -module bindings -require "$module@v0.0.0" -replace "$module=$repository"
go get -tool golang.org/x/mobile/cmd/gobind@v0.0.0-20261011034528-197770444867
go tool gobind -lang=java,objc -outdir . "$module/mobile"
if grep skipped java/mobile/*.java src/gobind/Mobile.objc.h; then
  exit 1
fi
grep MobileStartPlayer src/gobind/Mobile.objc.h
grep startPlayer java/mobile/Mobile.java

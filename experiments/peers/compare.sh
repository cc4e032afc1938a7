#!/usr/bin/env bash
# Usage: compare.sh DIRECTORY [CORE...]
# Runs CASES against SERVERS with SEEDS, after install.sh. Each CORE runs one server at a time, and the rest of SLOT_CORE_COUNT its generator.
# The default uses all cores. It needs root, for the network namespaces.
set -euo pipefail
readonly SLOT_CORE_COUNT=${SLOT_CORE_COUNT:-4}
directory=$(realpath "$1") server_cores=${*:2}
server_cores=${server_cores:-$(seq -s " " 0 $SLOT_CORE_COUNT $(($(nproc) - SLOT_CORE_COUNT)))}
read -ra servers <<<"${SERVERS:-whep sdk srs mediamtx livekit}"
cd "$(dirname "$0")"

CGO_ENABLED=0 go build -C ../.. -o "$directory/bin/" ./cmd/liverelay ./cmd/liverelay-load
CGO_ENABLED=0 go build -o "$directory/bin/" ./livekit-adapter
create_certificate() {
  openssl req -x509 -nodes -days 2 -subj /CN=127.0.0.1 -addext subjectAltName=IP:127.0.0.1 \
    -keyout "$directory/$1.key" -out "$directory/$1.crt" "${@:2}" 2>/dev/null
}
create_certificate rsa -newkey rsa:2048 # SRS accepts only RSA keys.
create_certificate ec -newkey ec -pkeyopt ec_paramgen_curve:P-256

run_in_slot() {
  local core
  core=$(cut -d " " -f $((SLOT_INDEX + 1)) <<<"$server_cores")
  taskset -c "$((core + 1))-$((core + SLOT_CORE_COUNT - 1))" unshare --net ./run-one.sh "$directory" "$@" "$core" || echo "failed: $*" >&2
}
export -f run_in_slot
export directory server_cores SLOT_CORE_COUNT

rm -rf "$directory/runs"
for seed in ${SEEDS:-1 2 3}; do
  for case_name in ${CASES:-joins keyframe-requests few-joins small-shows one-show two-hundred}; do
    # The order rotates with the seed, so that no server always starts first.
    for index in "${!servers[@]}"; do echo "$case_name ${servers[(index + seed) % ${#servers[@]}]} $seed"; done
  done
done | xargs --max-lines=1 --max-procs="$(wc -w <<<"$server_cores")" --process-slot-var=SLOT_INDEX bash -c 'run_in_slot "$@"' _
./summarize.py "$directory/runs"

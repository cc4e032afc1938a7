#!/usr/bin/env bash
# Usage: run-one.sh DIRECTORY CASE SERVER SEED SERVER_CORE
# Runs one case against a new server. compare.sh calls it in an empty network namespace, on the generator's cores.
set -euo pipefail
directory=$1 case_name=$2 server=$3 seed=$4 server_core=$5
source_directory=$(dirname "$(realpath "$0")")
compare_scenario=$source_directory/../../scenarios/compare.toml
PATH=$directory/bin:$PATH
mkdir -p "$directory/runs/$case_name-$server-$seed"
cd "$directory/runs/$case_name-$server-$seed"
exec >output.log 2>&1
ip link set lo up
ulimit -n 20000

flags=(--scale cores8 --seed "$seed" --max-runs 1 --output-dir result)
case $case_name in
  one-show | small-shows) cp "$source_directory/$case_name.toml" scenario.toml ;;
  two-hundred) sed 's/initial_viewers = 100/initial_viewers = 200/' "$source_directory/one-show.toml" >scenario.toml ;;
  joins) cp "$compare_scenario" scenario.toml; flags+=(--warm-up 6s) ;;
  few-joins) cp "$compare_scenario" scenario.toml; flags+=(--warm-up 6s --shrink 4) ;;
  keyframe-requests)
    sed 's/answers_keyframe_requests = false/answers_keyframe_requests = true/' "$compare_scenario" >scenario.toml
    flags+=(--warm-up 6s --shrink 4) ;;
  *) echo "CASE is $case_name, expected a case of compare.sh"; exit 2 ;;
esac

wait_for_port() {
  timeout 20 bash -c "until (: </dev/tcp/127.0.0.1/$1) 2>/dev/null; do sleep 0.1; done"
}

# Usage: start_peer KEY_TYPE WHIP_PATH WHEP_PATH COMMAND...
start_peer() {
  cp "$directory/$1".{key,crt} .
  taskset -c "$server_core" "${@:4}" >server.log 2>&1 &
  flags+=(--client whep --server-pid $! --ca-file "$1.crt" --whip-url "https://127.0.0.1:8889$2" --whep-url "https://127.0.0.1:8889$3")
  wait_for_port 8889
}

trap 'jobs -p | xargs -r kill -KILL' EXIT
case $server in
  whep | sdk)
    printf '#!/bin/sh\nexec taskset -c %s "%s/bin/liverelay" "$@"\n' "$server_core" "$directory" >pinned-liverelay
    chmod +x pinned-liverelay
    flags+=(--client "$server" --liverelay "$PWD/pinned-liverelay") ;;
  srs) start_peer rsa '/rtc/v1/whip/?app=live&stream={show}' '/rtc/v1/whep/?app=live&stream={show}' srs -c "$source_directory/srs.conf" ;;
  mediamtx) start_peer ec '/{show}/whip' '/{show}/whep' mediamtx "$source_directory/mediamtx.yml" ;;
  livekit)
    has_audio=$(grep -q audio_kbps scenario.toml && echo true || echo false)
    livekit-adapter --api-secret only-for-a-benchmark-on-loopback-0 --certificate "$directory/ec.crt" --key "$directory/ec.key" --audio="$has_audio" &
    start_peer ec '/{show}/whip' '/{show}/whep' livekit-server --config "$source_directory/livekit.yaml"
    wait_for_port 7880 ;;
  *) echo "SERVER is $server, expected whep, sdk, srs, mediamtx or livekit"; exit 2 ;;
esac

# A status other than pass is a result too.
liverelay-load run scenario.toml "${flags[@]}" || test -f result/report.json

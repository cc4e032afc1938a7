#!/usr/bin/env bash
# Compares the CPU cost of two builds. README.md has the usage.
set -euo pipefail
mode=$1 seed=$2 builds=("$3" "$4")
directory=$(dirname "$(realpath "$0")")
ulimit -n 20000
mkdir -p out

# run_isolated GROUP COMMAND... runs COMMAND on the eight cores of GROUP, in a network namespace with only loopback.
run_isolated() {
	taskset -c "$((8 * $1))-$((8 * $1 + 7))" unshare --net bash -c 'ip link set lo up; exec "$@"' _ "${@:2}"
}

# measure_load GROUP BUILD LOAD [OPTION] prints one line, and with --perf a second.
measure_load() {
	local name options
	name=$(basename "$2")-$3-$seed
	case $3 in
	resume-cost) options=(--unit resume --start 1.7 --seconds 8) ;;
	join-cost) options=(--unit join --start 3 --seconds 9) ;;
	marketplace-short) options=(--scale cores8 --seconds 18) ;;
	*) options=() ;;
	esac
	run_isolated "$1" python3 "$directory/measure.py" "$name" "$directory/$3.toml" "${options[@]}" "${@:4}" \
		--load "$2/liverelay-load" --relay "$2/liverelay" -- --gro --seed "$seed"
	if [ "${4:-}" = --perf ]; then python3 "$directory/classify.py" "$name"; fi
}

run_marketplace() {
	run_isolated "$1" "$2/liverelay-load" run "$directory/../../scenarios/marketplace.toml" --scale cores8 --gro --seed "$seed" \
		--max-runs 1 --output-dir "out/$(basename "$2")-marketplace-$seed" 2>&1 |
		grep -E '^(fail|seed )|at cores8 with' | tr -s ' ' | cut -c1-110 | sed "s/^/$(basename "$2") /"
}

if [ "$mode" = profile ]; then
	for build in "${builds[@]}"; do
		group=0
		for load in steady-audio marketplace-short join-cost resume-cost; do
			measure_load "$group" "$build" "$load" --perf &
			group=$((group + 1))
		done
		wait
	done
	exit
fi
for index in 0 1; do
	run_marketplace "$index" "${builds[index]}" &
	{
		measure_load $((index + 2)) "${builds[index]}" steady-audio
		measure_load $((index + 2)) "${builds[index]}" resume-cost
	} &
done
wait
for build in "${builds[@]}"; do measure_load 0 "$build" join-cost; done

#!/usr/bin/env bash
# Runs the stages of `make test`. Tests that play media in real time must not compete with compilers and simulations,
# so two sequences of stages overlap only where each gets enough cores of its own. See journal/ci-time.md.
set -euo pipefail

min_sequence_core_count=8
launcher=()
log_directory=$(mktemp -d)

# A CI system may keep only the end of the output.
summarize_failures() {
  (($? == 0)) || awk -f "$(dirname "$0")/summarize-failures.awk" "$log_directory"/*
  rm -r "$log_directory"
}
trap summarize_failures EXIT

run_stage() {
  local start_time=$SECONDS
  ${launcher[@]+"${launcher[@]}"} make --no-print-directory "$@" 2>&1 | tee "$log_directory/$*.log"
  echo "make $* took $((SECONDS - start_time)) s"
}

run_static_and_package_stages() {
  run_stage -j 4 fuzz race-simulations lint cross-compile
  run_stage test-packages
}

run_real_time_stages() {
  run_stage e2e
  run_stage race-real-time
}

# Usage: pin_stages CORE...
pin_stages() {
  local IFS=,
  launcher=(taskset --cpu-list "$*")
}

cores=()
if [ "$(uname)" = Linux ]; then
  for range in $(awk '/^Cpus_allowed_list/ { gsub(",", " ", $2); print $2 }' /proc/self/status); do
    cores+=($(seq "${range%-*}" "${range#*-}"))
  done
fi
half_count=$((${#cores[@]} / 2))
if ((half_count < min_sequence_core_count)); then
  run_static_and_package_stages
  run_real_time_stages
  exit
fi

# With job control, each sequence is a process group, which the trap can end.
set -m
(pin_stages "${cores[@]:0:half_count}"; run_static_and_package_stages) </dev/null &
first_pid=$!
(pin_stages "${cores[@]:half_count}"; run_real_time_stages) </dev/null &
second_pid=$!
trap 'kill -- -$first_pid -$second_pid' INT TERM
exit_code=0
wait $first_pid || exit_code=$?
wait $second_pid || exit_code=$?
exit $exit_code

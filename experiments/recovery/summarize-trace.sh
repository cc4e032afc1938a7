#!/usr/bin/env bash
# Prints the phases of the resumes in a run's directory, whose relays had trace-resumes.patch.
lines=$(grep -rah '^TRACE' "$1"/cluster)
echo -n "$(grep -c true <<<"$lines") admitted, $(grep -c false <<<"$lines") not; p50/p90/p99 ms:"
column=2
for phase in socket hold after_hold queue store task; do
  cut -d' ' -f$column <<<"$lines" | sort -n |
    awk -v phase=$phase '{v[NR] = $1 / 1000} END {printf " %s %.1f/%.0f/%.0f", phase, v[int(NR / 2) + 1], v[int(NR * .9) + 1], v[int(NR * .99) + 1]}'
  column=$((column + 1))
done
echo

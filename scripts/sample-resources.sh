#!/bin/sh
# Prints one CSV row per node every 15 s, until no node of a load test's cluster answers.
# Usage: scripts/sample-resources.sh OUTPUT_DIRECTORY/run-1/cluster
set -eu
echo time,node,heap_goal_bytes,rss_bytes,goroutines,descriptors,sessions
while
	for config in "$1"/*/config.yaml; do
		address=$(sed -n '/^admin:/{n;s/.*listen: //p;}' "$config")
		curl --silent --noproxy '*' --max-time 5 "http://$address/metrics" |
			awk -v time="$(date +%s)" -v node="$(basename "$(dirname "$config")")" '
				{ value[$1] = $2 }
				/^liverelay_(store_)?sessions/ { sessions += $2 }
				END { if (NR) printf "%s,%s,%.0f,%.0f,%d,%d,%d\n", time, node, value["go_memstats_next_gc_bytes"],
					value["process_resident_memory_bytes"], value["go_goroutines"], value["process_open_fds"], sessions }'
	done | grep .
do
	sleep 15
done

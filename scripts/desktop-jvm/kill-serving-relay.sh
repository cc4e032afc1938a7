#!/bin/sh
# Kills the relay that has a viewer in the cluster of ./state, and fails if there is none.
jq -r '.nodes[] | select(.role == "relay" and .running) | "\(.pid) \(.admin_url)"' state/cluster.json | {
  while read -r pid admin_url; do
    if curl -s "$admin_url/metrics" | grep -q '^liverelay_viewers[{ ].*[1-9]$'; then
      kill -KILL "$pid"
      exit
    fi
  done
  exit 1
}

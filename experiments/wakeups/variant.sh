#!/usr/bin/env bash
# Usage, from the repository's root: experiments/wakeups/variant.sh NAME FILE
set -euo pipefail
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
replacements=()

# edit_file FILE EXPRESSION adds an edited copy of internal/FILE to the build's overlay.
edit_file() {
  local copy=$work_directory/${#replacements[@]}.go
  sed -E "$2" "internal/$1" >"$copy"
  if cmp -s "internal/$1" "$copy"; then
    echo "$2 does not match internal/$1" >&2
    exit 1
  fi
  replacements+=("\"internal/$1\": \"$copy\"")
}

case $1 in
grid-4 | grid-8 | grid-32) edit_file transport/udpio/wake_schedule.go "s/(LongWakeInterval =) 16/\1 ${1#grid-}/" ;;
no-precise-timers) edit_file transport/udpio/wake_schedule.go 's/deadline > now &&/false \&\&/' ;;
short-precise-start) edit_file congestion/precise_timers.go 's/= 400/= 100/' ;;
no-urgent-socket) edit_file transport/udpio/steering.go 's/Val: firstMediaByte/Val: 0/' ;;
watched-sockets) edit_file transport/udpio/grid_poller_linux.go 's/mustWatch = /mustWatch = true || /' ;;
no-link-gro) edit_file cluster/cascade/network.go 's/(EnableGRO: +)true/\1false/' ;;
no-transfer) edit_file relay/webrtc/routing.go 's/return s.hasConnected/return false/' ;;
all-processors) edit_file support/processors/policy.go 's/(maxReducedCount =) 2/\1 0/' ;;
no-slack) edit_file support/processors/timer_slack_linux.go 's/processorCount == 1/false/' ;;
constant-slack) edit_file support/processors/timer_slack_linux.go 's/(slack :=) default/\1 10 * default/' ;;
late-scaling)
  edit_file support/processors/policy.go 's/= 0\.6/= 0.75/'
  edit_file support/processors/processors.go 's/= 20 \*/= 40 */'
  ;;
*)
  echo "unknown variant $1" >&2
  exit 1
  ;;
esac
(IFS=, && echo "{\"Replace\": {${replacements[*]}}}") >"$work_directory/overlay.json"
CGO_ENABLED=0 go build -overlay "$work_directory/overlay.json" -o "$2" ./cmd/liverelay

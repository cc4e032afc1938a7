#!/usr/bin/env bash
# Prints scenarios/showtime.toml with one change, for the figures that stand beside the first-frame benchmark.
set -euo pipefail

append_field() {
  sed -e "/^$1 = /s/ }\(]\?\)\$/, $2 }\1/" -e "s/^name = .*/name = \"showtime-$variant\"/" \
    "$(dirname "$0")/../scenarios/showtime.toml"
}

variant=${1:-}
case $variant in
  no-pass) append_field audience 'no_pass_share = 1.0' ;;
  wrong-address-10) append_field network 'address_mismatch_share = 0.1' ;;
  wrong-address-20) append_field network 'address_mismatch_share = 0.2' ;;
  simulcast) append_field encoder 'renditions = [{ kbps = 400, keyframe_kb = [12, 12] }]' ;;
  *)
    echo "usage: $0 no-pass|wrong-address-10|wrong-address-20|simulcast" >&2
    exit 2
    ;;
esac

#!/bin/bash
# Changes the placement under the freight load, with a recorded history beside it: first a lane that closes a cycle, then
# a fifteenth port. Usage: reshape.sh DIR [more flags for `tidemark bench`]. TIDEMARK names the program.
set -euo pipefail
tidemark=${TIDEMARK:-tidemark}
here=$(cd "$(dirname "$0")" && pwd)
dir=$1
shift
mkdir "$dir"

# The recorded lists are copied along the same lanes as the sailings, so the changes bear on them too.
with_lists() {
  cat "$1"
  echo
  sed -n '/^\[copies.sailings\]/,/^$/{s/copies.sailings/copies.verify_lists/;p}' "$1"
}
sed -E '/^\[copies.(berth_plans|sailings)\]/a KRPUS = ["USLAX"]' "$here/acyclic.toml" > "$dir/lane.toml"
links=$(sed -n '/^\[sites\]/,/^$/s/^\([A-Z]*\) = .*/\1 = 70/p' "$dir/lane.toml" | paste -sd,)
sed -E -e '/^\[sites\]/a INNSA = 3' -e "/^\[links\]/a INNSA = { $links }" \
  -e '/^\[copies.(berth_plans|sailings)\]/,/^$/s/^(SGSIN|LKCMB|AEJEA) = \[/&"INNSA", /' \
  -e '/^\[copies.(berth_plans|sailings)\]/a INNSA = ["SGSIN"]' "$dir/lane.toml" > "$dir/port.toml"
with_lists "$here/acyclic.toml" > "$dir/0.toml"
with_lists "$dir/lane.toml" > "$dir/1.toml"
with_lists "$dir/port.toml" > "$dir/2.toml"

export TIDEMARK_DIR=$dir/data
"$tidemark" up "$dir/0.toml" --detach --stop-with $$ > /dev/null
"$tidemark" bench --endpoints "$dir/data/endpoints.json" "$@" --seconds 0 > /dev/null
"$tidemark" verify --dir "$dir/data" --beside --seconds 75 --clients 1 --pause 500 --record "$dir/history.jsonl" &
recorder=$!
sleep 5
"$tidemark" bench "$dir/0.toml" --endpoints "$dir/data/endpoints.json" --no-load "$@" --seconds 60 --json "$dir/bench.json" &
load=$!
sleep 20
"$tidemark" apply "$dir/1.toml"
sleep 10
"$tidemark" apply "$dir/2.toml"
wait $load
wait $recorder
"$tidemark" verify --judge "$dir/history.jsonl"
"$tidemark" check

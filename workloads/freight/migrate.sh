#!/bin/bash
# Migrates the tables and the function that bookings use, under the freight load on the dense graph. The report shows how long
# bookings waited and how many were refused, and checks the invariants. Usage: migrate.sh DIR [more flags for `tidemark bench`].
# TIDEMARK names the program. It needs psql and jq.
set -euo pipefail
tidemark=${TIDEMARK:-tidemark}
here=$(cd "$(dirname "$0")" && pwd)
dir=$1
shift
mkdir "$dir"

migrate() {
  local began=$EPOCHREALTIME
  psql -X "$(jq -r ".sites.$1.dsn" "$dir/data/endpoints.json")" -qc "$2" || failed=1
  printf 'at %s, in %d ms: %.70s\n' "$1" $(((${EPOCHREALTIME/./} - ${began/./}) / 1000)) "$2"
  sleep 5
}

export TIDEMARK_DIR=$dir/data
"$tidemark" up "$here/dense.toml" --detach --stop-with $$ > /dev/null
"$tidemark" bench --endpoints "$dir/data/endpoints.json" "$@" --seconds 0 > /dev/null
"$tidemark" bench "$here/dense.toml" --endpoints "$dir/data/endpoints.json" --no-load "$@" --seconds 60 --json "$dir/bench.json" &
load=$!
sleep 25
migrate SGSIN "ALTER TABLE sailings ADD COLUMN vessel text DEFAULT 'unknown'"
migrate USLAX "ALTER TABLE sailings RENAME vessel TO ship; ALTER TABLE bookings ALTER route SET DEFAULT ''"
migrate NLRTM "ALTER TABLE sailings ADD CONSTRAINT fits CHECK (free <= capacity)"
migrate SGSIN "$(sed -n '/^CREATE FUNCTION book(/,/LANGUAGE/{s/CREATE/CREATE OR REPLACE/;p}' "$here/schema.sql")"
migrate USLAX "ALTER TABLE sailings DROP COLUMN ship"
wait $load
"$tidemark" check
exit "${failed:-0}"

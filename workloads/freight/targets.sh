#!/usr/bin/env bash
# Measures the cases in docs/performance.md and journal/earlier-builds.md, one line each. With no arguments, all of them.
# Anything in FLAGS goes to `tidemark bench`.
set -u
here=$(dirname "$0")
tidemark=${TIDEMARK:-target/release/tidemark}
work=$(mktemp -d)
trap '"$tidemark" down --dir "$work/cluster" >/dev/null 2>&1; rm -rf "$work"' EXIT

# The cluster file named first, with the settings that follow.
with() { { cat "$here/$1.toml"; echo '[settings]'; printf '%s\n' "${@:2}"; } >"$work/file.toml"; echo "$work/file.toml"; }

doubled() {
  awk '/^\[/ { links = /^\[links/ } links && /{/ { for (i = 1; i <= NF; i++) if ($i ~ /^[0-9]+,?$/) sub(/[0-9]+/, $i * 2, $i) } 1' \
    "$here/cluster.toml" >"$work/file.toml"
  echo "$work/file.toml"
}

bench() {
  # shellcheck disable=SC2046,SC2086
  "$tidemark" bench "$@" $([[ $* == *--seconds* ]] || echo --seconds 15) $([[ $* == *--warmup* ]] || echo --warmup 6) ${FLAGS:-} 2>&1 | awk '
    /^quote /  { quote = $4 "/" $5 }
    /^book /   { line = "book mean " $3 " p99 " $6 " p99.9 " $7 " local " $8 " refused " $9 + $10 }
    /^(exact|span|replan) / { others = others " " $1 " " $6 }
    /^stale plans/ { stale = $3 }
    /^lease /  { lease = $6 }
    /^all /    { goodput = $2 }
    /^[A-Z]+ / && NF == 12 { gap = $12 > gap ? $12 : gap }
    /^worst /  { worst = $9 }
    /^age of / { age = $9 }
    /^CPU of servers/ { printf "%s; worst %s quote %s%s lease %s age %s stale %s gap %s tps %s cpu %s; ", line, worst, quote, others, lease, age, stale, gap, goodput, $4; gap = 0; others = "" }
    /^refused / { printf "%s %s ", $2, $3 }
    /^the invariants hold/ { holds = 1 }
    END { print holds ? "ok" : "BROKEN" }' | tr -d ,
}

idle() {
  "$tidemark" up --dir "$work/cluster" --detach >/dev/null 2>&1
  sleep 3
  used() { grep -o '"pid": *[0-9]*' "$work/cluster/endpoints.json" | tr -dc '0-9\n' | while read -r pid; do cat "/proc/$pid"/task/*/schedstat; done | awk '{ sum += $1 } END { printf "%.0f", sum }'; }
  before=$(used)
  sleep 5
  awk -v spent=$(($(used) - before)) 'BEGIN { printf "%.2f cores\n", spent / 5e9 }'
  "$tidemark" down --dir "$work/cluster" >/dev/null 2>&1
}

[ $# -gt 0 ] || set -- peak acyclic mutual dense sell-out exact exact-mutual exact-dense exact-sell-out wide \
  mixed mixed-on mixed-off one-lane one-lane-dense await-holders checks-off checks-on quiet slow doubled failover surge triple overload idle own paper
for case in "$@"; do
  printf '%s: ' "$case"
  case $case in
    peak) bench --seconds 30 ;;
    acyclic | mutual | dense) bench "$case" --warmup 10 ;;
    sell-out) bench --records 140000 ;;
    exact | mixed) bench --style "$case" --warmup 10 ;;
    exact-mutual | exact-dense) bench "${case#exact-}" --style exact --warmup 10 ;;
    exact-sell-out) bench dense --style exact --records 140000 --warmup 10 ;;
    wide) bench dense --style wide --warmup 10 ;;
    mixed-on | mixed-off) bench "$(with cluster "lanes = \"${case#mixed-}\"")" --style mixed --warmup 10 ;;
    one-lane) bench "$(with cluster 'lanes = "off"')" ;;
    one-lane-dense) bench "$(with dense 'lanes = "off"')" --warmup 10 ;;
    await-holders) bench "$(with acyclic 'await_holders = ["berth_plans"]')" --every-receipt ;;
    checks-off) TIDEMARK_SCRUB_KIB_PER_SECOND=0 TIDEMARK_COMPARE_ROWS_PER_SECOND=0 bench ;;
    checks-on) TIDEMARK_CHECK_INTERVAL_SECONDS=0 bench ;;
    quiet) bench --rate 500 --skew 0 --terminals 1000 ;;
    slow) bench --fault '0:slow NLRTM 100' ;;
    doubled) bench "$(doubled)" --warmup 10 --fault '0:jitter 10' ;;
    failover) bench --seconds 60 --fault '20:kill leader@CNSHA' --fault '40:start last' ;;
    surge) bench --seconds 10 --surge CNSHA:4:0:10 ;;
    triple) bench --rate 75000 ;;
    overload) bench --rate 110000,220000 --seconds 10 ;;
    idle) idle ;;
    own) bench "$(with cluster 'fences = "own"')" ;;
    paper) bench "$(with cluster 'plan = "paper"')" --warmup 10 ;;
    *) echo "no such case" >&2; exit 2 ;;
  esac
done

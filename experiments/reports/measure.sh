#!/usr/bin/env bash
# Times the operator's commands and the lab's start, each from its start to its exit.
# Usage: experiments/reports/measure.sh DIR SHARDS [SCREENSHOT.png]    (from the root, after make build)
# SHARDS is a multiple of 3, from 12 up. Above 450 the replicas are packed.
set -euo pipefail
dir=$1 shards=$2
PATH=$PWD/bin:$PATH
export CELLMEND_CONFIG=$dir/cellmend.yaml

fault() { cellmend lab fault --dir "$dir" "$@" >/dev/null; }

# timed prints a command's milliseconds, and stops the script if it fails.
timed() {
	local start said
	start=$(date +%s%N)
	said=$(cellmend "$@" 2>&1 >/dev/null) || { echo "cellmend $*: $said" >&2 && exit 1; }
	echo $((($(date +%s%N) - start) / 1000000))
}

summarise() {
	sort -n | awk -v what="$1" '{ms[NR] = $1} END {printf "  %-28s median %5d ms (%d to %d)\n", what, ms[int((NR + 1) / 2)], ms[1], ms[NR]}'
}

measure() {
	echo "$1: $(cellmend status | sed -n 's/^fleet [^:]*: //p')"
	replica=$(cellmend lab ps --dir "$dir" s0007/primary | awk 'END {print $1}')
	for report in "status" "status --shards --json" "status s0007" "status --if-lost b" "faults" "explain $replica" "history"; do
		# shellcheck disable=SC2086 # a report is several words
		for _ in 1 2 3 4 5 6 7; do timed $report; done | summarise "$report"
	done
}

# fleet writes the lab's own fleet file, with some more shards.
fleet() {
	echo "groups: [{name: cohort-of-3, shards: $((shards * 2 / 3)), cohort: 3}, {name: cohort-of-4, shards: $((shards / 3)), cohort: 4}${1:+, {name: more, shards: $1\}}]" >"$dir/fleet.yaml"
	echo "$dir/fleet.yaml"
}

drain() {
	for place in "$@"; do
		timed drain "$place" --reason "timing it"
		timed undrain "$place" >/dev/null
	done
}

up=(lab up --dir "$dir" --detach --shards "$shards" --replicas $((shards * 10 / 3)))
if ((shards > 450)); then up+=(--packed --hosts 8); fi
trap 'cellmend lab down --dir "$dir"' EXIT
for _ in 1 2 3; do
	timed "${up[@]}"
	timed lab down --dir "$dir" >/dev/null
done | summarise "lab up"

dashboard=$(cellmend "${up[@]}" | awk '$1 == "dashboard" {print $2}')
measure "all up"
for _ in 1 2 3; do timed apply "$(fleet)"; done | summarise "apply, with no change"
for _ in 1 2 3 4 5; do timed apply --dry-run "$(fleet $((shards / 12)))"; done | summarise "a dry run, adding a twelfth"
drain a-host1 b-host1 c-host1 | summarise "drain HOST"
drain a b c | summarise "drain CELL"
for n in 1 2 3; do timed apply "$(fleet $((n * shards / 12)))"; done | summarise "apply, adding a twelfth"

fault freeze global-store
sleep 3
fault kill b-host2/replica
cellmend hold d-host2 --reason "tracing a disk error" >/dev/null 2>&1
fault set d-host2/replica --setting ack --value no
sleep 3
measure "global store silent, one host's replicas killed, another's broken and held"
if [ $# -gt 2 ]; then
	DASHBOARD=$dashboard experiments/run reports "$3"
fi

fault freeze c/agent d/agent a-agent1
measure "five of eight agents frozen too"

#!/usr/bin/env bash
# Times builds in turn, three times each: the replicas' CPU for each write, and latency as the rate rises.
#
#	experiments/cost/compare.sh OLD/bin bin
#
# Set TMPDIR to choose the disk. To try a design that lost, apply its patch from this
# directory with `git apply`, and run again after `make build`. The load uses the client of the working tree.
set -euo pipefail
shards=${SHARDS:-90}
rates=
for each in ${RATES_PER_SHARD:-114 228 456 912 1824}; do rates+=${rates:+,}$((each * shards)); done
driver=$(mktemp)
trap 'rm "$driver"' EXIT
CGO_ENABLED=0 go build -C experiments -o "$driver" ./syncs
for _ in 1 2 3; do
	for programs; do
		echo "$programs"
		"$driver" -modes built -programs "$programs" -shards "$shards" -replicas $((shards * 10 / 3)) -rates "$rates" -for "${FOR:-10s}"
	done
done

#!/usr/bin/env bash
# Runs the slow cases behind docs/performance.md once each, and prints only their figures.
# Usage: experiments/figures/cases.sh NAME...    (as root, from the checkout whose bin/ is to be measured, with TMPDIR on a tmpfs)
set -uo pipefail
slow=$(dirname "$0")/../../cases/slow
export BIN=$PWD/bin

# shares keeps each way's rate and its share of plain's, and the line that says why a case failed.
shares() {
	awk '/ at [0-9]+ ms/ {printf "%s%s at %s ms:", gap, $1, $3; gap = "\n"; next}
		/^ *(plain|port|gateway) / {printf " %s %s %s", $1, $2, $3; next} NF {last = $0} END {print "", last}'
}

measure() {
	case $1 in
	confirmed | lease) "$slow/postgres-throughput" --rounds 1 --seconds 3 --reads "$1" 2>&1 | shares ;;
	idle) "$slow/postgres-idle" --rounds 1 --seconds 20 2>&1 | sed -n '/^round/p; /thousandths/p; /MB/p' | uniq ;;
	switchover) "$slow/postgres-switchover" 2>&1 | tail -2 ;;
	copy) "$slow/postgres-large-copy" --gb 2 --rounds 1 sizes delta commits rewind 2>&1 | tail -5 ;;
	mysql) TMPDIR=/var/tmp "$slow/mysql-throughput" --clients 32 --seconds 3 --rounds 1 2>&1 | tail -5 ;;
	*) echo "give any of confirmed, lease, idle, switchover, copy and mysql" >&2 && exit 2 ;;
	esac
}

for name in "$@"; do
	SECONDS=0
	measure "$name" | tr -s ' \n'
	echo "^ $name: exit $?, $SECONDS s"
done

#!/usr/bin/env bash
# Stalls, fills and cuts the power to real ext4 file systems under a PostgreSQL shard,
# with psql and pgbench writing. Each is on a loop device, in a private mount namespace.
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --mount "$0"
. "$(dirname "$0")/common.sh"
disk() { echo "data/$1-host1"; }
tidy() { for cell in "${cells[@]}"; do fsfreeze --unfreeze "$(disk "$cell")" 2>/dev/null; umount --lazy "$(disk "$cell")"; done; }
for cell in "${cells[@]}"; do
	mkdir -p "$(disk "$cell")" && mkfs.ext4 -q -m 0 "$cell.img" 2G >/dev/null && mount -o loop "$cell.img" "$(disk "$cell")"
done
start_fleet
primary=$(hosts 7500)
cellmend release fleet >/dev/null
cellmend apply fleet/shards.yaml >/dev/null
within 30 whole
pgbench -q --initialize "$primary" 2>/dev/null
start_writer
(while :; do timeout 5 pgbench --no-vacuum --client 2 --rate 200 --time 2 "$primary" >/dev/null 2>&1 || sleep 0.1; done) &
echo $! >logs/pgbench.pid

follower_cell() { cellmend status s0001 | awk '$4 == "follower" {cell = $2} END {print cell}'; }
leads_elsewhere() { [ "$(primary_cell)" != "$1" ]; }
shows() { [[ $(cellmend faults) = *$1* ]]; }

stall() { fsfreeze --freeze "$(disk "$1")"; }
unstall() { fsfreeze --unfreeze "$(disk "$1")"; }
fill() { fallocate --length 4G "$(disk "$1")/filler" 2>/dev/null || cat /dev/zero >>"$(disk "$1")/filler" 2>/dev/null || true; }
unfill() { rm "$(disk "$1")/filler"; }

for fault in fill stall; do
	for role in follower primary; do
		began=$(now) cell=$(${role}_cell)
		$fault "$cell"
		[ $role = follower ] || within 30 leads_elsewhere "$cell"
		sleep 3
		within 30 shows "s0001-${cell}1  disk-"
		cellmend faults
		"un$fault" "$cell"
		within 60 whole
		audit "$fault, $role" "$began"
	done
done

# EXT4_IOC_SHUTDOWN with NOLOGFLUSH drops all that was not synced.
cut_power() {
	python3 -c 'import fcntl, os, struct, sys
for path in sys.argv[1:]: fcntl.ioctl(os.open(path, os.O_RDONLY), 0x8004587D, struct.pack("I", 2))' $(for cell; do disk "$cell"; done)
	for cell; do
		kill -KILL "$(cat "logs/$cell-host1.pid")" $(fuser --mount "$(disk "$cell")" --ismountpoint 2>/dev/null) 2>/dev/null || true
	done
	for cell; do
		within 30 umount "$(disk "$cell")"
		mount -o loop "$cell.img" "$(disk "$cell")"
		rm -rf "run/$cell-host1"
		start_part host "$cell-host1"
	done
}
for victims in follower primary all all all; do
	sleep 2
	began=$(now)
	if [ $victims = all ]; then cut_power "${cells[@]}"; else cut_power "$(${victims}_cell)"; fi
	within 60 whole
	audit "power loss, $victims" "$began"
done

say "A slot that nobody reads"
sql "select pg_create_physical_replication_slot('forgotten', true)" >/dev/null
hoard() { sql 'select pg_switch_wal()' && shows 'drop forgotten'; }
within 120 hoard
cellmend faults
df -h "$(disk "$(primary_cell)")"
balanced
say "PASSED on $(postgres --version)"

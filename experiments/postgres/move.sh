#!/usr/bin/env bash
# Moves a running Patroni cluster to cellmend, fails it over under pgbench, and hands
# it back to Patroni, with psql writing throughout. It needs patroni and etcd.
# INTERRUPT=primary or standby kills that adopt command in mid cut-over, and runs it again.
. "$(dirname "$0")/common.sh"
start_fleet
declare -A address=([a]=$net.1 [b]=$net.2 [c]=$net.3)
primary=$(hosts 5432 7500)

mkdir patroni && chown postgres: patroni
as postgres etcd --data-dir patroni/etcd --listen-client-urls "http://$net.1:2379" --advertise-client-urls "http://$net.1:2379" \
	--listen-peer-urls "http://$net.1:2380" >logs/etcd 2>&1 &
echo $! >logs/etcd.pid
start_patroni() {
	local at=${address[$1]}
	cat >"patroni/$1.yaml" <<-END
		scope: trial
		name: $1
		restapi: {listen: "$at:8008", connect_address: "$at:8008"}
		etcd3: {host: "$net.1:2379"}
		watchdog: {mode: "off"}
		bootstrap: {dcs: {loop_wait: 2, synchronous_mode: true}, initdb: [{encoding: UTF8}, {locale: C}]}
		postgresql: {listen: "$at:5432", connect_address: "$at:5432", data_dir: $work/patroni/$1, pgpass: $work/patroni/$1.pgpass,
		  parameters: {unix_socket_directories: ""},
		  pg_hba: [host all outsider all reject, host all all 127.0.0.0/8 scram-sha-256, host replication all 127.0.0.0/8 scram-sha-256],
		  authentication: {superuser: {username: postgres, password: "$PGPASSWORD"}, replication: {username: replicator, password: "$PGPASSWORD"}}}
	END
	HOME=$work/patroni as postgres patroni "patroni/$1.yaml" >>"logs/patroni-$1" 2>&1 &
	echo $! >"logs/patroni-$1.pid"
}
patroni_leader() { patronictl -c patroni/a.yaml list -f tsv | awk -F '\t' '$4 == "Leader" {print $2}'; }
streaming() { [ "$(sql "select count(*) from pg_stat_replication where state = 'streaming'")" = 2 ]; }
tidy() { for cell in "${cells[@]}"; do (as postgres pg_ctl stop -D "patroni/$cell" -m immediate >/dev/null 2>&1); done; }
for cell in "${cells[@]}"; do start_patroni "$cell"; done
within 90 streaming
synchronous() { [ -n "$(sql 'show synchronous_standby_names')" ]; }
within 30 synchronous
pgbench -q --initialize --scale "${SCALE:-10}" "$primary" 2>/dev/null
sql "create role outsider login password '$PGPASSWORD'"
start_writer

say "Looking, with Patroni still in charge"
servers=("postgres://postgres@$net."{1,2,3})
if cellmend-postgres inspect "${servers[@]}" --password-file fleet/password; then fail "Patroni was not noticed"; fi
old_leader=$(patroni_leader)
patronictl -c patroni/a.yaml pause --wait
kill $(cat logs/patroni-?.pid) && wait $(cat logs/patroni-?.pid) || true
rm logs/patroni-?.pid
within 10 cellmend-postgres inspect "${servers[@]}" --password-file fleet/password

say "Adopting"
cellmend apply --wait 0 fleet/shards.yaml
adopt() {
	cellmend-postgres adopt "patroni/$1" --data-dir "data/$1-host1" --replica "s0001-${1}1" --password-file fleet/password >"logs/adopt-$1" 2>&1 &
	echo $! >"logs/adopt-$1.pid"
	within 60 grep ^Ready "logs/adopt-$1"
}
for cell in "${cells[@]}"; do adopt "$cell"; done
case ${INTERRUPT:-} in
primary) victim=$old_leader ;;
standby) victim=$(printf '%s\n' "${cells[@]}" | grep -v -m1 "$old_leader") ;;
*) victim= ;;
esac
[ -z "$victim" ] || kill -STOP "$(cat "logs/adopt-$victim.pid")"
began=$(now)
cellmend release fleet
if [ -n "$victim" ]; then
	sleep 2
	kill -KILL "$(cat "logs/adopt-$victim.pid")"
	adopt "$victim"
fi
within 60 whole
for adopter in $(cat logs/adopt-?.pid); do wait "$adopter"; done
rm logs/adopt-?.pid
audit "the cut-over" "$began"
if grep -l 'whole copy\|rebuilt the' data/*/replicas/*/log; then fail "data was copied"; fi
[[ $(psql "$primary user=outsider" -c '' 2>&1) = *'pg_hba.conf rejects'* ]] || fail "pg_hba.conf was not honoured"

began=$(now)
for round in 1 2 3; do
	pgbench --no-vacuum --client 8 --time 10 "$primary" >logs/pgbench 2>&1 &
	sleep 2
	cellmend host stop-replicas --data-dir "data/$(primary_cell)-host1" >/dev/null
	wait $! || true # pgbench ends when its connections do
	within 30 sql 'select 1'
	pgbench --no-vacuum --client 8 --time 2 "$primary" | grep ^tps
	within 60 whole
done
balanced
audit "three failovers under pgbench" "$began"

say "Handing back"
# With its old state, Patroni would put its old leader back, and lose what that lacks.
printf '%s\n' trial 'Yes I am aware' "$old_leader" | patronictl -c patroni/a.yaml remove trial >/dev/null
began=$(now)
cellmend hold s0001 --reason "handing back"
leader=$(primary_cell)
for cell in "$leader" $(printf '%s\n' "${cells[@]}" | grep -v "$leader"); do
	cellmend host stop-replicas --data-dir "data/$cell-host1" >/dev/null
	cellmend-postgres release "patroni/$cell" --data-dir "data/$cell-host1" --replica "s0001-${cell}1" --patroni-config patroni/a.yaml
done
(as postgres pg_ctl start --silent -D "patroni/$leader" -l patroni/log -o "-h ${address[$leader]}")
start_patroni "$leader"
leads() { [ "$(patroni_leader)" = "$leader" ] && patronictl -c patroni/a.yaml show-config | grep loop_wait; }
within 90 leads
[[ $(patronictl -c patroni/a.yaml show-config) != *'pause: true'* ]] || patronictl -c patroni/a.yaml resume --wait
for cell in "${cells[@]}"; do [ "$cell" = "$leader" ] || start_patroni "$cell"; done
within 90 streaming
audit "the handing back" "$began"
patronictl -c patroni/a.yaml list
say "PASSED on $(postgres --version)"

# Sourced by the trials beside it. They need root, and a built bin/. PostgreSQL is the first on PATH, or else Debian's.
set -euo pipefail
work=$(mktemp -d)
chmod 755 "$work"
cp -R "$(dirname "$0")/../../bin" "$work/bin" # where every user can reach it
PATH=$work/bin:$(pg_config --bindir):$PATH
cd "$work"
net=127.251.$(($$ % 250))
cells=(a b c)
export PGUSER=postgres PGDATABASE=postgres PGCONNECT_TIMEOUT=2 CELLMEND_CONFIG=$work/fleet/cellmend.yaml

say() { echo "$(date +%T.%2N) $*"; }
fail() { say "FAILED: $*"; exit 1; }
as() { local user=$1; shift; exec setpriv --reuid "$user" --regid "$(id -g "$user")" --clear-groups "$@"; }

# within SECONDS COMMAND... repeats a command until it succeeds.
within() {
	local deadline=$((SECONDS + $1))
	shift
	until "$@" >/dev/null 2>&1; do
		((SECONDS < deadline)) || fail "timed out: $*: $("$@" 2>&1)"
		sleep 0.1
	done
}

# start_fleet runs three cells of one machine each, as an ordinary user, as the package's units do.
start_fleet() {
	cellmend init --dir fleet --fleet trial --bundles fleet/machines --cell a=$net.1 --cell b=$net.2 --cell c=$net.3 >/dev/null
	sed -i '/^engines:/,/^[a-z]/{/^engines:/d;/^ /d}' fleet/cellmend.yaml
	echo 'engines: {postgres: {command: [cellmend-postgres, replica, --set, dynamic_shared_memory_type=mmap]}}' >>fleet/cellmend.yaml
	echo 'groups: [{name: main, shards: 1, engine: postgres}]' >fleet/shards.yaml
	mkdir -p data run logs
	chown -R nobody: fleet data run
	PGPASSWORD=$(cat fleet/password)
	export PGPASSWORD
	for unit in $(sed 's/^cellmend-//; s/.service$//' fleet/machines/*/units); do start_part "${unit%@*}" "${unit#*@}"; done
	within 30 cellmend hold fleet --reason "no shard starts yet"
}

start_part() {
	local dirs=()
	[ "$1" = agent ] || dirs+=(--data-dir "$work/data/$2")
	[ "$1" != host ] || dirs+=(--witness-dir "$work/run/$2")
	as nobody cellmend "$1" --name "$2" "${dirs[@]}" >>"logs/$2" 2>&1 &
	echo $! >"logs/$2.pid"
}

# hosts prints the libpq parameters for the three machines at each of some ports.
hosts() {
	local host=() port=()
	for p; do host+=("$net.1" "$net.2" "$net.3") && port+=("$p" "$p" "$p"); done
	(IFS=, && echo "host=${host[*]} port=${port[*]} target_session_attrs=read-write")
}

sql() { psql -XAtq "$primary" -c "$1"; }
primary_cell() { cellmend status s0001 | awk '$4 == "primary" {print $2}'; }
whole() { [ "$(cellmend status s0001 | grep -Ec ' (serving|following)$')" = 3 ]; }

# start_writer inserts numbers with psql, one connection each, and notes those that were acknowledged.
start_writer() {
	sql 'create table marks (id int, at timestamptz default clock_timestamp())'
	(for ((id = 0; ; id++)); do if sql "insert into marks values ($id)" 2>/dev/null; then echo $id >>acknowledged; else sleep 0.02; fi; done) &
	echo $! >logs/writer.pid
}

# audit WHAT SINCE checks that no acknowledged write is lost, and prints the longest pause since a time.
audit() {
	within 30 sql 'insert into marks values (-1)'
	sort acknowledged >expected
	local lost
	lost=$(sql 'select id from marks' | sort | comm -13 - expected | wc -l)
	say "$1: $lost of $(wc -l <expected) acknowledged writes lost; longest pause $(sql "select round(max(gap), 2) from
		(select at, extract(epoch from at - lag(at) over (order by at)) as gap from marks) g where at > '$2'") s"
	((lost == 0)) || fail "writes were lost"
}

balanced() {
	local sums
	sums=$(sql "select (select sum(abalance) from pgbench_accounts), (select sum(tbalance) from pgbench_tellers),
		(select sum(bbalance) from pgbench_branches), (select sum(delta) from pgbench_history)")
	say "pgbench's balances are $sums"
	[ "$(tr '|' '\n' <<<"$sums" | sort -u | wc -l)" = 1 ] || fail "they differ"
}

now() { date -u +%FT%T.%NZ; }

finish() {
	local status=$?
	set +e
	kill $(cat logs/*.pid) 2>/dev/null
	for host in data/*-host*; do cellmend host stop-replicas --data-dir "$host" >/dev/null; done
	tidy
	wait
	if ((status == 0)); then rm -rf "$work"; else echo "the logs are in $work"; fi
}
tidy() { :; }
trap finish EXIT

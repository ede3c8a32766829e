package main

import (
	"fmt"
	"os/exec"

	"golang.org/x/sync/errgroup"
)

// A shard has a primary and two standbys. Its clients are placed like a fourth member.
const (
	primary = iota
	mendedStandby
	_
	clients
)

type fleet struct {
	machines      []string
	me, shards    int
	dir, programs string
}

func (f fleet) machineOf(shard, member int) int {
	return (shard + member*len(f.machines)/4) % len(f.machines)
}

func (f fleet) port(shard, member int) int { return 7000 + shard/len(f.machines)*3 + member }

func (f fleet) conninfo(shard, member int) string {
	return fmt.Sprintf("host=%s port=%d user=postgres password=plain sslmode=require", f.machines[f.machineOf(shard, member)], f.port(shard, member))
}

// source is what a standby follows.
func (f fleet) source(shard, member int) string {
	return fmt.Sprintf("%s application_name=m%d", f.conninfo(shard, primary), member)
}

func (f fleet) asPostgres(script string) error {
	command := exec.Command("runuser", "-u", "postgres", "--", "bash", "-ec", `PATH=$0:$PATH; `+script, f.programs)
	command.Dir = f.dir
	if out, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// seedScript makes the data that each primary begins with.
const seedScript = `initdb -N -k -D seed -A scram-sha-256 --pwfile <(echo plain); cd seed
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=plain -keyout server.key -out server.crt
printf 'hostssl all all all scram-sha-256\nhostssl replication all all scram-sha-256\n' > pg_hba.conf
cat >> postgresql.conf <<END
unix_socket_directories=''
ssl=on
shared_buffers=16MB
min_wal_size=32MB
wal_keep_size=64MB
synchronous_standby_names='ANY 1 (*)'
END
echo 'create table drill (key text primary key, value bytea, sum bigint)' | postgres --single -D . -c synchronous_commit=local postgres`

func (f fleet) up() error {
	if err := exec.Command("install", "-d", "-o", "postgres", f.dir).Run(); err != nil {
		return err
	}
	err := f.asPostgres(seedScript)
	for member := primary; member < clients && err == nil; member++ {
		var starts errgroup.Group
		starts.SetLimit(4)
		for shard := range f.shards {
			if f.machineOf(shard, member) == f.me {
				starts.Go(func() error { return f.start(shard, member) })
			}
		}
		err = starts.Wait()
	}
	return err
}

func (f fleet) start(shard, member int) error {
	data := fmt.Sprintf("s%d-%d", shard, member)
	fill := "cp -a seed " + data
	if member != primary {
		// The primary is on another machine, which may not have started it yet.
		fill = fmt.Sprintf("for try in $(seq 60); do pg_basebackup -N -R -c fast -D %s -d '%s' && break; sleep 1; done", data, f.source(shard, member))
	}
	return f.asPostgres(fmt.Sprintf("%s; pg_ctl -D %s -l %[2]s.log -o '-h %s -p %d' start", fill, data, f.machines[f.me], f.port(shard, member)))
}

func (f fleet) down() error {
	return f.asPostgres(`for data in s*-?; do pg_ctl -D "$data" -m immediate stop & done; wait`)
}

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"

	"cellmend/internal/postgres/server"
)

const plainPassword = "plain"

// plainScript makes a primary with two standbys, either of which completes a commit, and the checksums and logins of a shard.
const plainScript = `set -e
echo "$PGPASSWORD" > password
initdb -D a -U postgres --pwfile password -A scram-sha-256 -E UTF8 --locale C --data-checksums
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=plain -keyout a/server.key -out a/server.crt
echo "ssl = on
unix_socket_directories = ''" >> a/postgresql.conf
pg_ctl -D a -l a.log -o "-p $PGPORT -c synchronous_standby_names=*" start
for standby in b c; do
	mkdir $standby.run
	pg_basebackup -D $standby -R -c fast
	pg_ctl -D $standby -l $standby.log -o "-c listen_addresses= -k $PWD/$standby.run" start
done
pgbench -iq -s ` + scale

// startPlain starts stock synchronous replication. Its stop must be called even after an error.
func startPlain(ctx context.Context, dir string) (addr string, stop func() error, err error) {
	programs, missing := server.FindPrograms()
	addr, err = freeAddr()
	host, port, _ := net.SplitHostPort(addr)
	shell := func(ctx context.Context, script string) error {
		args := []string{"env", "PATH=" + programs + ":" + os.Getenv("PATH"), "PGHOST=" + host, "PGPORT=" + port, "PGUSER=postgres", "PGPASSWORD=" + plainPassword, "sh", "-c", script}
		if os.Geteuid() == 0 {
			args = append([]string{"runuser", "-u", "postgres", "--"}, args...)
		}
		cmd := exec.CommandContext(ctx, args[0], args[1:]...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("the plain servers: %w\n%s", err, out)
		}
		return nil
	}
	stop = func() error {
		return shell(context.Background(), "for data in a b c; do pg_ctl -D $data -m immediate stop || true; done")
	}
	if err := errors.Join(missing, err, os.Mkdir(dir, 0o777), os.Chmod(dir, 0o777)); err != nil {
		return "", stop, err
	}
	return addr, stop, shell(ctx, plainScript)
}

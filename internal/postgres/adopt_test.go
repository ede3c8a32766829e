package postgres

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/servertest"
	"cellmend/internal/postgres/survey"
)

// plain is a server that no guard runs. A home only lends it a user.
type plain struct {
	t                   *testing.T
	home                *server.Home
	port, data, options string
	// group has the settings of the group that adopts it.
	group []string
}

func newPlain(t *testing.T) *plain {
	dir := t.TempDir()
	must(t, os.Chmod(filepath.Dir(dir), 0o755))
	home, err := server.OpenHome(filepath.Join(dir, "home"), programs(t))
	must(t, err)
	p := &plain{t: t, home: home, port: strconv.Itoa(servertest.ReservePort(t)), data: home.Path("data")}
	t.Cleanup(func() {
		_ = home.Run(context.Background(), nil, "pg_ctl", "stop", "-D", p.data, "-m", "immediate") // it may not be running
		must(t, home.Close())
	})
	return p
}

func (p *plain) start() {
	err := p.home.Run(p.t.Context(), nil, "pg_ctl", "start", "-D", p.data, "-l", p.home.Path("run/log"), "-o",
		"-c listen_addresses=127.0.0.1 -c unix_socket_directories= -c max_connections=37 -p "+p.port+p.options)
	if err != nil {
		log, _ := p.home.ReadFile("run/log") // there may be none
		p.t.Fatalf("%v\n%s", err, log)
	}
}

func (p *plain) conninfo() string {
	return "host=127.0.0.1 user=postgres password='" + password + "' port=" + p.port
}

func (p *plain) connect() *pgconn.PgConn {
	// Dial's own time limit is shorter than a login can take on crowded processors.
	ctx, cancel := context.WithTimeout(p.t.Context(), patience)
	defer cancel()
	conn, err := Dial(ctx, "127.0.0.1:"+p.port, password)
	for errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		conn, err = Dial(ctx, "127.0.0.1:"+p.port, password)
	}
	must(p.t, err)
	p.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

func (p *plain) look() *survey.Server {
	conn := p.connect()
	defer conn.Close(p.t.Context())
	s, err := survey.Look(p.t.Context(), conn)
	must(p.t, err)
	return s
}

func newPlainPrimary(t *testing.T) *plain {
	primary := newPlain(t)
	must(t, primary.home.Init(t.Context(), "data", password, server.NewSecret()))
	primary.start()
	query(t, primary.connect(), "drop owned by cellmend_guard; drop role cellmend_guard; create table t as select 'before' as v")
	return primary
}

func plainPair(t *testing.T) (primary, standby *plain) {
	primary, standby = newPlainPrimary(t), newPlain(t)
	must(t, standby.home.MakeData("data"))
	must(t, standby.home.Run(t.Context(), nil, "pg_basebackup", "-d", primary.conninfo(), "-D", standby.data, "-R", "-C", "-S", "old", "-N", "-c", "fast"))
	// The standby's files are laid out as on Debian.
	must(t, standby.home.Put("run/postgresql.conf", []byte("work_mem = 5MB\nhba_file = '"+standby.home.Path("run/pg_hba.conf")+"'\n")))
	must(t, errors.Join(standby.home.Remove("data/postgresql.conf"), standby.home.Rename("data/pg_hba.conf", "run/pg_hba.conf")))
	standby.options = " -c config_file=" + standby.home.Path("run/postgresql.conf")
	standby.start()
	eventually(t, "the standby streams", func() bool { return standby.look().Source != "" })
	return primary, standby
}

func (p *plain) adoption(replicaDir string) *adopt.Adoption {
	a := &adopt.Adoption{Programs: programs(p.t), ReplicaDir: replicaDir, PGData: p.data, Password: password, Progress: io.Discard}
	a.Consent.TrustArchive = slices.Contains(p.group, trustArchive)
	p.t.Cleanup(a.Close)
	return a
}

func newRelease(t *testing.T, replicaDir, pgdata string) *adopt.Release {
	return &adopt.Release{Programs: programs(t), ReplicaDir: replicaDir, PGData: pgdata, Replica: "a", Open: OpenStopped}
}

func handBack(t *testing.T, replicaDir, pgdata string) (adopt.Released, error) {
	return newRelease(t, replicaDir, pgdata).Run(t.Context())
}

// offer runs an adoption until the result is called, which returns how it ended.
func (p *plain) offer(replicaDir string) (end func() error) {
	a := p.adoption(replicaDir)
	must(p.t, a.Prepare(p.t.Context()))
	var err error
	var running task
	running.start(context.Background(), func(ctx context.Context) { err = a.Await(ctx) })
	p.t.Cleanup(running.stop)
	return func() error { running.stop(); return err }
}

func TestRunningClusterIsAdoptedWithNoCopyAndCanBeHandedBack(t *testing.T) {
	t.Parallel()
	primary, standby := plainPair(t)
	if findings := survey.JudgeCluster([]*survey.Server{primary.look(), standby.look()}); findings.Err() != nil {
		t.Fatal(findings.Err())
	}
	kept, err := standby.home.Stat("data/base/1/1259")
	must(t, err)
	a, b, creds := t.TempDir(), t.TempDir(), hostCreds(t)
	if err := primary.offer(a)(); err == nil || !strings.Contains(err.Error(), "was not stopped") {
		t.Fatalf("an interruption gave %v", err)
	}
	if primary.look().GuardRole {
		t.Error("the guard's role was added before the cut-over")
	}
	primary.offer(a)
	standby.offer(b)
	first, second := startNode(t, a, creds), startNode(t, b, creds)
	if err := second.do(func() error { return second.engine.Seed(1) }); err == nil || second.state().Why(engine.Unready) == "" {
		t.Fatal("a standby's data could start the shard")
	}
	query(t, primary.connect(), "insert into t values ('last')")

	must(t, first.do(func() error { return first.engine.Seed(1) }))
	must(t, second.pull(first))
	if first.state().End != second.state().End || second.state().Why(engine.Unready) != "" {
		t.Fatalf("the replicas are at %+v and %+v", first.state(), second.state())
	}
	if !first.state().Founder || second.state().Founder {
		t.Errorf("only the adopted primary should ask to lead first: %+v and %+v", first.state(), second.state())
	}
	second.lead(1)
	stop := replicate(second, first)
	query(t, second.connect(), "insert into t values ('since')")
	if first.shows("before last since"); first.state().Founder {
		t.Error("it still asks to lead first")
	}
	if now, err := second.engine.home.Stat(currentData + "/base/1/1259"); err != nil || !os.SameFile(kept, now) {
		t.Errorf("the standby's data was copied: %v", err)
	}
	if got := first.inside("select current_setting('max_connections') || ' ' || count(*) from pg_replication_slots"); got != "37 0" {
		t.Errorf("max_connections and the number of slots are %s", got)
	}
	if got := second.inside("show work_mem"); got != "5MB" {
		t.Errorf("work_mem is %s", got)
	}

	stop()
	second.stop()
	if released, err := handBack(t, b, standby.data); err != nil || released != (adopt.Released{Primary: true, Term: 1, Role: true, Powerless: true, Settings: released.Settings}) {
		t.Fatalf("released %+v, %v", released, err)
	}
	standby.start()
	if slot := query(t, standby.connect(), "show primary_slot_name"); slot != "" {
		t.Errorf("it would stream from the slot %s, which is gone", slot)
	}
	if rows := query(t, standby.connect(), "insert into t values ('plain') returning ("+listRows+")"); rows != "before last since" {
		t.Errorf("the plain server has %q", rows)
	}
}

func TestAdoptionThatWasCutShortCanBeResumedOrUndone(t *testing.T) {
	t.Parallel()
	primary, _ := plainPair(t)
	dir := t.TempDir()
	_ = primary.offer(dir)() // interrupted
	if released, err := handBack(t, dir, primary.data); err != nil || !released.Untouched {
		t.Fatalf("released %+v, %v", released, err)
	}

	// Each time it is cut short with the server stopped and the data moved.
	for _, undo := range []bool{true, false} {
		a := primary.adoption(dir)
		must(t, a.Prepare(t.Context()))
		must(t, a.Stop(t.Context(), adopt.Request{}))
		must(t, os.Rename(primary.data, filepath.Join(dir, homeDir, adoptedData)))
		a.Close()
		if undo {
			_, err := handBack(t, dir, primary.data)
			must(t, err)
			primary.start()
			query(t, primary.connect(), "insert into t values ('undone')")
		}
	}
	end := primary.offer(dir)
	n := startNode(t, dir, hostCreds(t))
	must(t, n.do(func() error { return n.engine.Seed(1) }))
	must(t, end())
	eventually(t, "the replica has the rows", func() bool { return n.inside(listRows) == "before undone" })
}

func TestWhatWouldBreakAnAdoptionBlocksItBeforeAnythingIsStopped(t *testing.T) {
	t.Parallel()
	primary, standby := plainPair(t)
	conn := primary.connect()
	query(t, conn, "set allow_in_place_tablespaces = on")
	query(t, conn, "create tablespace elsewhere location ''")
	query(t, conn, "create role cellmend_guard login")
	query(t, conn, "set application_name = 'Patroni'")
	must(t, primary.home.Put("data/"+server.RulesFile, []byte("host all all 127.0.0.1/32 trust\nhost all all all ident\n")))
	query(t, conn, "select pg_reload_conf()")
	var said strings.Builder
	a := primary.adoption(t.TempDir())
	a.Conninfo, a.Password, a.Progress = primary.conninfo(), "another", &said
	if err := a.Prepare(t.Context()); err == nil {
		t.Error("it was accepted")
	}
	for _, want := range []string{"out of elsewhere", "rename yours", "Patroni manages it", "line 2 uses the method ident", "line 1 trusts", "dropped, since nothing can stream from them: old"} {
		if !strings.Contains(said.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &said)
		}
	}
	a = primary.adoption(t.TempDir())
	if a.Conninfo = standby.conninfo(); !strings.Contains(fmt.Sprint(a.Prepare(t.Context())), "is not the one") {
		t.Error("another server was taken for the data directory's")
	}
	query(t, conn, "insert into t values ('still')")
}

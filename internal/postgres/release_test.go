package postgres

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/api"
	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/survey"
	"cellmend/internal/sched"
)

const guardsPowers = "select count(*) from pg_authid where rolname <> 'postgres' and (rolsuper or rolcanlogin)"

// adopt makes a replica of a running primary, which has yet to lead.
func (p *plain) adopt() *node {
	dir := p.t.TempDir()
	p.offer(dir)
	n := startNode(p.t, dir, hostCreds(p.t), p.group...)
	must(p.t, n.do(func() error { return n.engine.Seed(1) }))
	return n
}

// newDebian returns a primary whose configuration and access rules are outside its data directory.
func newDebian(t *testing.T, settings string) (p *plain, rewrite func(settings string)) {
	p = newPlain(t)
	must(t, p.home.Init(t.Context(), "data", password, server.NewSecret()))
	rewrite = func(settings string) {
		must(t, p.home.Put("run/postgresql.conf", []byte("hba_file = '"+p.home.Path("run/pg_hba.conf")+"'\nmax_connections = 50\n"+settings)))
	}
	rewrite(settings)
	must(t, p.home.Remove("data/postgresql.conf"))
	must(t, p.home.Remove("data/pg_hba.conf"))
	must(t, p.home.Put("run/pg_hba.conf", []byte("host all all all scram-sha-256\n")))
	p.options = " -c config_file=" + p.home.Path("run/postgresql.conf")
	p.start()
	query(t, p.connect(), "create table t as select 'before' as v")
	return p, rewrite
}

func TestAdoptionKeepsASettingThatAwaitsARestartAndRefusesAMistake(t *testing.T) {
	t.Parallel()
	p, rewrite := newDebian(t, "archive_mode = on\nwork_mem = 5MB\n")
	for _, mistake := range []string{"work_mme = 8MB", "work_mem = lots", "max_files_per_process = lots", "this is no setting"} {
		rewrite("archive_mode = on\n" + mistake + "\n")
		if findings := p.look().Judge(survey.Consent{}); findings.Err() == nil || !strings.Contains(findings.Err().Error(), "postgresql.conf line 4") {
			t.Errorf("%q gave %v", mistake, findings.Err())
		}
	}
	rewrite("archive_mode = always\nwork_mem = 4MB\nwork_mem = 5MB\n")
	n := p.adopt()
	eventually(t, "it has the settings", func() bool {
		return n.inside("select concat_ws(' ', current_setting('archive_mode'), current_setting('work_mem'), current_setting('max_connections'))") == "always 5MB 37"
	})
}

func TestAdoptionRefusesUnloggedTablesAndUnknownVersionsAndNamesPlainText(t *testing.T) {
	t.Parallel()
	p, _ := newDebian(t, "")
	s := p.look()
	if findings := s.Judge(survey.Consent{}); findings.Err() != nil || !strings.Contains(strings.Join(findings.Changes, " "), "line 1 goes on admitting other machines with no TLS") {
		t.Errorf("at first it found %+v", findings)
	}
	if s.Version = 99; len(s.Judge(survey.Consent{}).Blocks) != 1 {
		t.Error("a version from the future would be adopted")
	}
	query(t, p.connect(), "create unlogged table cache as select 1")
	var said strings.Builder
	a := p.adoption(t.TempDir())
	if a.Progress = &said; a.Prepare(t.Context()) == nil || !strings.Contains(said.String(), "BLOCKS: the cut-over would empty the unlogged tables") {
		t.Errorf("with an unlogged table it said:\n%s", &said)
	}
	a = p.adoption(t.TempDir())
	a.Consent.EmptyUnlogged = true
	must(t, a.Prepare(t.Context()))
}

func TestNoClusterIsMadeWithProgramsOfAnUnknownVersion(t *testing.T) {
	t.Parallel()
	dir := newArchive(t).dir
	must(t, os.WriteFile(dir+"/postgres", []byte("#!/bin/sh\necho 'postgres (PostgreSQL) 99beta1'\n"), 0o755))
	home, err := server.OpenHome(t.TempDir(), dir)
	must(t, err)
	defer home.Close()
	eventually(t, "it is refused", func() bool { // a file that was just written may be busy
		err := home.Init(t.Context(), "data", password, server.NewSecret())
		return err != nil && strings.Contains(err.Error(), "it is PostgreSQL 99")
	})
}

func TestAnAdoptionThatIsGivenUpHandsBackAPrimaryWithNoGuardAndTheRulesInForce(t *testing.T) {
	t.Parallel()
	p, _ := newDebian(t, "")
	n := p.adopt()
	eventually(t, "its server runs", func() bool { return n.inside(listRows) == "before" })
	const edited = "host all contractor all reject\nhost all all all scram-sha-256\n"
	must(t, n.engine.home.Put(rulesFile, []byte(edited)))
	n.stop()
	if _, err := handBack(t, n.dir, p.data); err == nil || !strings.Contains(err.Error(), p.home.Path("run/pg_hba.conf")) {
		t.Fatalf("with other rules outside, it gave %v", err)
	}
	must(t, p.home.Put("run/pg_hba.conf", []byte(edited)))
	if released, err := handBack(t, n.dir, p.data); err != nil || !released.Primary || released.Term != 0 {
		t.Fatalf("released %+v, %v", released, err)
	}
	p.start()
	conn := p.connect()
	if rows, powers := query(t, conn, "insert into t values ('after') returning ("+listRows+")"), query(t, conn, guardsPowers); rows != "before" || powers != "0" {
		t.Errorf("it has %q, and %s other roles that can log in or do anything", rows, powers)
	}
	if findings := p.look().Judge(survey.Consent{}); findings.Err() != nil {
		t.Errorf("it can't be adopted again: %v", findings.Err())
	}
	query(t, conn, "drop owned by cellmend_guard; drop role cellmend_guard")
}

func TestAReleasedStandbyHasAllThatItsReplicaAcknowledged(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	stop()
	must(t, a.do(a.engine.Yield))
	b.catchUp(a)
	a.lead(3)
	// The follower acknowledges, and never hears that this made a write quorum.
	stop = replicateUnheard(a, b)
	query(t, a.connect(), "insert into t values ('last')")
	stop()
	end := b.state().End.Index
	b.stop()
	p := newPlain(t)
	if released, err := handBack(t, b.dir, p.data); err != nil || released.Primary || released.Term != 3 || released.Position != fmt.Sprint("a=3/", end) {
		t.Fatalf("released %+v, %v", released, err)
	}
	p.options = " -c max_connections=100 -c max_prepared_transactions=2"
	p.start()
	conn := p.connect()
	eventually(t, "it is promoted", func() bool { return query(t, conn, "select not pg_is_in_recovery() or pg_promote()") == "t" })
	if rows := query(t, conn, listRows); rows != "last" {
		t.Errorf("it has %q", rows)
	}
}

func TestNoTrustLineAdmitsTheGuardsRoleToAReleasedStandby(t *testing.T) {
	t.Parallel()
	const trusting = "host all all all trust\n"
	for _, outside := range []bool{false, true} {
		_, b, stop := newPair(t)
		stop()
		b.stop()
		p := newPlain(t)
		p.options = " -c max_connections=100 -c max_prepared_transactions=2"
		must(t, os.WriteFile(filepath.Join(b.dir, homeDir, rulesFile), []byte(trusting), 0o600))
		if rules := p.home.Path("run/pg_hba.conf"); outside {
			must(t, p.home.Put("run/pg_hba.conf", []byte(trusting)))
			must(t, os.WriteFile(filepath.Join(b.dir, homeDir, "outside-rules"), sealed.Encode(map[string]string{"path": rules}), 0o600))
			p.options += " -c hba_file=" + rules
		}
		_, err := handBack(t, b.dir, p.data)
		must(t, err)
		p.start()
		p.connect()
		if _, err := pgconn.Connect(t.Context(), p.conninfo()+" dbname=postgres user="+server.GuardRole); err == nil || !strings.Contains(err.Error(), "pg_hba.conf rejects") {
			t.Errorf("a login as the guard gave %v", err)
		}
	}
}

// replicateUnheard is replicate, except that only the primary learns what is committed.
func replicateUnheard(primary, follower *node) (stop func()) {
	var pump task
	pump.start(primary.t.Context(), func(ctx context.Context) {
		for sched.Rest(ctx, time.Millisecond) && follower.pull(primary) == nil {
			_ = primary.do(func() error { primary.engine.Commit(follower.state().End.Index); return nil })
		}
	})
	primary.t.Cleanup(pump.stop)
	return pump.stop
}

func TestAPrimaryThatIsStoppedHandsBackItsUnloggedTablesOrComesBackAsAStandby(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, unloggedGivenUp)
	query(t, a.connect(), "create unlogged table staging as select generate_series(1, 1000); insert into t values ('first')")
	stop()
	// Its log then ends with a shutdown checkpoint that no other replica has.
	a.stop()
	a.start()
	a.lead(2)
	stop = replicate(a, b)
	query(t, a.connect(), "insert into staging select generate_series(1, 7); insert into t values ('second')")
	b.shows("first second")
	stop()
	a.stop()
	p := newPlain(t)
	if released, err := handBack(t, a.dir, p.data); err != nil || !released.Primary || released.Failure != nil {
		t.Fatalf("released %+v, %v", released, err)
	}
	p.start()
	if rows := query(t, p.connect(), "select count(*) from staging"); rows != "7" {
		t.Errorf("%s of 7 unlogged rows were handed back", rows)
	}
}

func TestDataLeavesWithTheSettingsThatWereInForce(t *testing.T) {
	t.Parallel()
	old, _ := newDebian(t, "lock_timeout = 7s\nwork_mem = 5MB\n")
	a := old.adopt()
	a.settings = []string{"work_mem=6MB", "search_path=it's, a\\b", "temp_buffers=9MB", "fsync=off"}
	b := a.newNode()
	b.copyFrom(a)
	b.lead(1)
	stop := replicate(b, a)
	must(t, b.do(func() error {
		return b.engine.Features().Declarer.Declare(&api.Declaration{Revision: 1, Settings: []string{"work_mem=7MB"}})
	}))
	query(t, b.connect(), "alter system set temp_buffers = '10MB'")
	stop()
	b.stop()
	p := newPlain(t)
	_, err := handBack(t, b.dir, p.data)
	must(t, err)
	p.start()
	const shown = "select string_agg(current_setting(name), ' ') from unnest('{lock_timeout,work_mem,search_path,temp_buffers,fsync}'::text[]) name"
	if got := query(t, p.connect(), shown); got != `7s 7MB it's, a\b 10MB on` {
		t.Errorf("it has the settings %s", got)
	}
}

func TestAStandbyIsPromotedAsItLeavesOnlyIfNoMemberHasMore(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPairWithSlot(t, store.careful("on")...)
	backup, c := store.backUp(a), a.newNode()
	c.copyFrom(a)
	awaitMark(t, a)
	repair := store.be("down")
	fillSegment(t, a.connect(), "a")
	passesOn(a, b)
	eventually(t, "its mark is stored", func() bool { return b.engine.look().Archived.Kept() })
	stop()
	stop = replicateUnheard(a, b)
	query(t, a.connect(), "insert into t values ('last')")
	stop()
	for _, n := range []*node{a, b, c} {
		n.stop()
	}
	repair()
	p := newPlain(t)
	promote := func(name string, n *node, against ...string) (adopt.Released, error) {
		r := newRelease(t, n.dir, p.data)
		r.Record = &api.Record{Cohort: []*api.Member{{Id: "a"}, {Id: "b"}, {Id: "c"}}}
		r.Replica, r.Promotion = name, &adopt.Promotion{Against: append(against, "a=lost"), AcceptDataLoss: true}
		return r.Run(t.Context())
	}
	position := func(name string, n *node) string {
		_, err := promote(name, n)
		return regexp.MustCompile(name + `=\d+/\d+`).FindString(fmt.Sprint(err))
	}
	if _, err := promote("c", c, position("b", b)); !strings.Contains(fmt.Sprint(err), "promote b instead") {
		t.Fatalf("promoting the shorter log gave %v", err)
	}
	if released, err := promote("b", b, position("c", c)); err != nil || !released.Primary {
		t.Fatalf("released %+v, %v", released, err)
	}
	p.start()
	conn := p.connect()
	if rows, powers := query(t, conn, listRows), query(t, conn, guardsPowers); rows != "a last" || powers != "0" {
		t.Errorf("it has %q, and %s other roles that can log in or do anything", rows, powers)
	}
	if changes := query(t, conn, fmt.Sprintf(changesOf, "peek")); changes != "a last" {
		t.Errorf("its slot gives %q", changes)
	}
	last := fillSegment(t, conn, "plain")
	eventually(t, "the archive has caught up", func() bool { return store.size(last) > 0 })
	store.restores(backup, "a last plain")
}

// It changes PATH, so it runs alone.
func TestDataFromPatroniLeavesOnlyOncePatroniHasForgottenIt(t *testing.T) {
	a, _, stop := newPair(t)
	stop()
	a.stop()
	data, tools := filepath.Join(a.dir, homeDir, currentData), t.TempDir()
	must(t, os.WriteFile(data+"/patroni.dynamic.json", []byte("{}"), 0o644))
	must(t, os.WriteFile(tools+"/patronictl", []byte("#!/bin/sh\ncat $2"), 0o755))
	t.Setenv("PATH", tools+":"+os.Getenv("PATH"))
	r := newRelease(t, a.dir, newPlain(t).data)
	refused := func(want string) {
		t.Helper()
		if _, err := r.Run(t.Context()); !strings.Contains(fmt.Sprint(err), want) {
			t.Fatalf("releasing gave %v, and not %q", err, want)
		}
	}
	refused("with --patroni-config FILE")
	r.PatroniConfig = tools + "/state"
	refused("patronictl can't show")
	must(t, os.WriteFile(r.PatroniConfig, []byte("loop_wait: 10\npause: true\n"), 0o644))
	refused("remove CLUSTER")
	must(t, os.WriteFile(r.PatroniConfig, nil, 0o644))
	_, err := r.Run(t.Context())
	must(t, err)
}

package postgres

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/survey"
)

// restartWith starts the server anew, with more variables in its environment.
func (p *plain) restartWith(env ...string) {
	must(p.t, p.home.Run(p.t.Context(), nil, "pg_ctl", "stop", "-D", p.data, "-m", "fast"))
	const script = `"$0/pg_ctl" start -D "$1" -l "$2" -o "$3" </dev/null >/dev/null 2>&1`
	options := "-c listen_addresses=127.0.0.1 -c unix_socket_directories= -c max_connections=37 -p " + p.port + p.options
	must(p.t, p.home.RunTool(p.t.Context(), server.Tool{
		Program: "sh", Args: []string{"-c", script, programs(p.t), p.data, p.home.Path("run/log"), options}, Env: env, Line: func(string) {},
	}))
}

func TestEveryAdoptedMemberKeepsWhatThePrimarysDataMeans(t *testing.T) {
	t.Parallel()
	primary, standby := plainPair(t)
	// The role's settings hide the server's own from the session that surveys it.
	query(t, primary.connect(), "create role app login password '"+password+"'; alter role postgres set timezone = 'UTC'; alter role postgres set datestyle = 'ISO, YMD'")
	must(t, primary.home.Put("data/postgresql.conf", []byte("standard_conforming_strings = off\ndefault_text_search_config = 'pg_catalog.german'\n")))
	primary.options = " -c timezone=Asia/Tokyo --search-path=shop -capp.tenant=eu"
	primary.restartWith("PGDATESTYLE=German", "TZ=America/Lima", "PGTZ=America/Lima")
	query(t, standby.connect(), "alter system set bytea_output = 'escape'")
	standby.options += " -c timezone=Europe/Oslo -c app.tenant=us -c app.own=1"
	standby.restartWith()
	eventually(t, "the standby streams", func() bool { return standby.look().Source != "" && primary.look().Streaming() == 1 })
	if findings := survey.JudgeCluster([]*survey.Server{primary.look(), standby.look()}); !strings.Contains(fmt.Sprint(findings.Changes), "timezone=Asia/Tokyo") {
		t.Errorf("inspect would say %v", findings)
	}

	a, b, creds := t.TempDir(), t.TempDir(), hostCreds(t)
	primary.offer(a)
	standby.offer(b)
	first, second := startNode(t, a, creds), startNode(t, b, creds)
	must(t, first.do(func() error { return first.engine.Seed(1) }))
	must(t, second.pull(first))
	copied := first.newNode()
	copied.copyFrom(first)
	first.lead(1)
	replicate(first, second)
	query(t, first.connect(), "alter role postgres reset all")
	const shown = `select string_agg(coalesce(current_setting(name, true), ''), '|') from unnest(array['timezone', 'datestyle', 'search_path', 'app.tenant',
		'app.own', 'standard_conforming_strings', 'default_text_search_config', 'bytea_output']) name`
	const want = "Asia/Tokyo|German, DMY|shop|eu||off|pg_catalog.german|hex"
	login, err := pgconn.ParseConfig("host=/unused user=app dbname=postgres password='" + password + "'")
	must(t, err)
	for name, n := range map[string]*node{"primary": first, "standby": second, "copy": copied} {
		var got string
		login.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return n.engine.home.DialPort(ctx, 5432) }
		n.onceOpen("the "+name+" answers", func() bool {
			conn, err := pgconn.ConnectConfig(t.Context(), login)
			if err == nil {
				got = query(t, conn, shown)
				must(t, conn.Close(t.Context()))
			}
			return err == nil
		})
		if got != want {
			t.Errorf("the %s has %s, not %s", name, got, want)
		}
	}
}

func TestAdoptionRefusesWhatWouldChangeTheMeaningOfData(t *testing.T) {
	t.Parallel()
	p, rewrite := newDebian(t, "timezone = 'asia/tokyo'\ndatestyle = dmy\nxmloption = CONTENT\n")
	expect := func(want string) {
		t.Helper()
		if said := refusal(t, p.adoption(t.TempDir())); !strings.Contains(said, want) || (said == "") != (want == "") {
			t.Errorf("it said %q, not %q", said, want)
		}
	}
	expect("")
	a := p.adoption(t.TempDir())
	must(t, a.Prepare(t.Context()))
	err := a.Stop(t.Context(), adopt.Request{Settings: []string{"TimeZone=UTC", "datestyle=iso, dmy", "work_mem=9MB"}})
	if err == nil || !strings.Contains(err.Error(), `its timezone is "Asia/Tokyo"`) || strings.Contains(err.Error(), "datestyle") {
		t.Fatalf("a group with another time zone gave %v", err)
	}

	rewrite("timezone = 'Europe/Oslo'\n")
	expect(`datestyle is "ISO, DMY", but its files now give "ISO, MDY", timezone is "Asia/Tokyo", but its files now give "Europe/Oslo"`)
	query(t, p.connect(), "alter system set intervalstyle = 'iso_8601'")
	p.options += " -c intervalstyle=sql_standard"
	p.restartWith()
	expect(`intervalstyle is "sql_standard", but ALTER SYSTEM has "iso_8601"`)
}

// A server shows this setting as its file has it, but adds the schema to a value that a session gives.
func TestAdoptionAcceptsATextSearchConfigurationWithNoSchema(t *testing.T) {
	t.Parallel()
	p, rewrite := newDebian(t, "default_text_search_config = german\n")
	query(t, p.connect(), "alter system set default_text_search_config = german")
	if said := refusal(t, p.adoption(t.TempDir())); said != "" {
		t.Errorf("it said %q", said)
	}
	for declared, want := range map[string]int{"german": 0, "pg_catalog.german": 0, "french": 1} {
		if changes := p.look().ChangedBy(t.Context(), p.connect(), []string{"default_text_search_config=" + declared}); len(changes) != want {
			t.Errorf("a group with %s would change %q", declared, changes)
		}
	}
	query(t, p.connect(), "alter system reset default_text_search_config")
	rewrite("default_text_search_config = french\n")
	if said := refusal(t, p.adoption(t.TempDir())); !strings.Contains(said, "french") {
		t.Errorf("after an edit it said %q", said)
	}
}

// A successor drops what its primary has reset only from the file that ALTER SYSTEM writes.
func TestAnAdoptedStandbyTakesAnAlteredSettingAsAltered(t *testing.T) {
	t.Parallel()
	primary, standby := plainPair(t)
	query(t, primary.connect(), "alter system set intervalstyle = iso_8601")
	primary.restartWith()
	eventually(t, "the standby streams", func() bool { return standby.look().Source != "" && primary.look().Streaming() == 1 })
	a, b, creds := t.TempDir(), t.TempDir(), hostCreds(t)
	primary.offer(a)
	standby.offer(b)
	first, second := startNode(t, a, creds), startNode(t, b, creds)
	must(t, first.do(func() error { return first.engine.Seed(1) }))
	must(t, second.pull(first))
	first.lead(1)
	replicate(first, second)
	const places = "select string_agg(regexp_replace(sourcefile, '.*/', '') || ' ' || setting, ', ') from pg_file_settings where lower(name) = 'intervalstyle'"
	if got := query(t, second.connect(), places); got != server.OverridesFile+" iso_8601" {
		t.Errorf("the standby has it in %s", got)
	}
}

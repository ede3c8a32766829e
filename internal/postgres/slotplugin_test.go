package postgres

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
)

func TestOutputPluginThatIsNotListedIsExplainedAndReported(t *testing.T) {
	t.Parallel()
	a, b, _ := newPairWithSlot(t)
	if a.run("select count(*) from pg_settings where name = 'output_plugin_libraries'") == "0" {
		t.Skip("this server is from before August 2026, and loads any plugin")
	}
	for _, n := range []*node{a, b} {
		n.run("alter system set output_plugin_libraries = test_decoding", "select pg_reload_conf()")
		eventually(t, "the slot is reported", func() bool { return n.alerts("output_plugin_libraries") && n.alerts("changes (pgoutput)") })
	}
	_, err := server.Row(t.Context(), a.connect(), "select pg_create_logical_replication_slot('other', 'pgoutput')")
	if said, ok := errors.AsType[*pgconn.PgError](err); !ok || !strings.Contains(said.Hint, "fleet file") {
		t.Errorf("a new slot gave %#v", err)
	}
	a.run(`alter system set output_plugin_libraries = "my plugin", pgoutput`, "select pg_reload_conf()")
	eventually(t, "the report ends", func() bool { return !a.alerts("output_plugin_libraries") })
}

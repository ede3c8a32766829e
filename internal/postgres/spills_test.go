package postgres

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestAStatementThatWouldFillTheDiskWithTemporaryFilesFailsAlone(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t, "work_mem=64kB", "temp_file_limit=256MB")
	b.hasReplayed(a)
	for _, n := range []*node{a, b} {
		conn := n.connect()
		n.used.Store(roomy - 2*leastFree)
		if got := query(t, conn, "select count(*) from generate_series(1, 100000)"); got != "100000" {
			t.Errorf("a small spill gave %s", got)
		}
		const endless = "select count(*) from (select n, pg_sleep((n % 10000 = 0)::int / 100.0)::text s from (select generate_series(1, 1e9::int) n) g order by s, n offset 0) o"
		_, err := conn.Exec(t.Context(), endless).ReadAll()
		if said, ok := errors.AsType[*pgconn.PgError](err); !ok || said.Code != "53100" {
			t.Fatalf("the statement ended with %v", err)
		}
		query(t, conn, "select 1")
		n.used.Store(0)
	}
}

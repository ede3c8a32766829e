package postgres

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestEvictingReadersFreesReplayUnlessTheOperatorHasSetALimit(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		report, change string
		settings       []string
	}{
		"snapshot": {report: "begin isolation level repeatable read; select count(*) from t", change: "delete from t"},
		"lock":     {report: "begin; select count(*) from t", change: "truncate t"},
		"limit":    {report: "begin; select count(*) from t", change: "truncate t", settings: []string{"max_standby_streaming_delay=1h"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, _ := newPair(t, c.settings...)
			a.run(insert("old"))
			b.shows("old")
			report, bystander := b.connect(), b.connect()
			query(t, report, c.report)
			query(t, bystander, "begin; select 1")
			a.run(c.change)
			eventually(t, "replay waits for the report", func() bool { a.run("vacuum (truncate false) t"); return b.state().ApplyWaits })
			a.run(insert("since"))
			time.Sleep(time.Second) // a younger transaction is spared
			must(t, b.do(func() error { evicter{b.engine}.EvictReaders(); return nil }))
			if c.settings != nil {
				query(t, report, "commit")
			}
			b.shows("since")
			if c.settings == nil {
				// The server's own end to a conflict has another code.
				_, err := report.ReceiveMessage(t.Context())
				if said, _ := errors.AsType[*pgconn.PgError](err); said == nil || said.Code != "57P01" {
					t.Errorf("the report ended with %v", err)
				}
			}
			query(t, bystander, "commit")
		})
	}
}

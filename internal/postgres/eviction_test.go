package postgres

import (
	"testing"
	"time"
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
			if c.settings == nil && report.Exec(t.Context(), "commit").Close() == nil {
				t.Error("the report went on")
			}
			query(t, bystander, "commit")
		})
	}
}

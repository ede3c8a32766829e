package postgres

import (
	"testing"

	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

func TestLogIsKeptForAnAbsentMemberUpToTheSizeOfTheData(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	a.run("create table bulk as select repeat('x', 1900) from generate_series(1, 40000)", "checkpoint")
	conn, early := a.connect(), a.state().End.Index
	a.engine.Features().MemberKeeper.MembersHave(early)
	// trimmed adds a segment to the log.
	trimmed := func() bool {
		for _, sql := range []string{"insert into t values ('v')", "select pg_switch_wal()", "checkpoint"} {
			query(t, conn, sql)
		}
		sched.Rest(t.Context(), upkeepEvery)
		return a.engine.look().log.Start() > wal.LSN(early)
	}
	var data uint64
	eventually(t, "the data has been measured", func() bool { data = a.state().DataBytes; return data > 90<<20 })
	for !trimmed() {
		if missed := a.state().End.Index - early; missed > 3*data {
			t.Fatalf("%d bytes of log are kept for %d of data", missed, data)
		}
	}
	if missed := a.state().End.Index - early; missed < data {
		t.Errorf("the log was trimmed when a member had missed %d bytes, with %d of data", missed, data)
	}
}

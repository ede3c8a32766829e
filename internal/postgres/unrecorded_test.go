package postgres

import (
	"strings"
	"sync"
	"testing"

	"cellmend/internal/postgres/server"
)

// keptLog is a server's log so far.
type keptLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (k *keptLog) Write(log []byte) (int, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.text.Len() < 1<<20 {
		k.text.Write(log)
	}
	return len(log), nil
}

func (k *keptLog) String() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.text.String()
}

func TestGuardsSessionsLeaveNoMarkInTheLogOrTheStatistics(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t, "log_connections=on", "log_disconnections=on", "log_statement=all", "log_min_duration_statement=0",
		"log_transaction_sample_rate=1", "log_replication_commands=on", "log_line_prefix=%u [%p] ",
		"shared_preload_libraries=pg_stat_statements,auto_explain", "pg_stat_statements.track=all", "auto_explain.log_min_duration=0")
	stop()
	switchTo(t, a, b, 2)
	for range 20 {
		must(t, b.engine.home.Ping(t.Context()))
		b.apart("select 1")
	}
	conn := b.connect()
	query(t, conn, "create extension pg_stat_statements")
	const recorded = "select string_agg(distinct userid::regrole::text, ' ') from pg_stat_statements"
	if got := query(t, conn, recorded); got != server.Superuser {
		t.Errorf("pg_stat_statements has statements of %s", got)
	}
	eventually(t, "the client's statement is logged", func() bool { return strings.Contains(b.serverLog.String(), recorded) })
	log := b.serverLog.String()
	received, authorized := strings.Count(log, "connection received"), strings.Count(log, "connection authorized: user="+server.Superuser)
	if strings.Contains(log, server.GuardRole) || received != authorized || received == 0 {
		t.Errorf("%d connections were logged, of which %d were the client's:\n%s", received, authorized, log)
	}
}

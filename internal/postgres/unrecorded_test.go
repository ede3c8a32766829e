package postgres

import (
	"fmt"
	"regexp"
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
	a.shows("")
	conn := b.connect()
	const first = "select 'from here on, no client logs in'"
	query(t, conn, first)
	for range 20 {
		must(t, b.engine.home.Ping(t.Context()))
		b.apart("select 1")
	}
	query(t, conn, "create extension pg_stat_statements")
	const recorded = "select string_agg(distinct userid::regrole::text, ' ') from pg_stat_statements"
	if got := query(t, conn, recorded); got != server.Superuser {
		t.Errorf("pg_stat_statements has statements of %s", got)
	}
	eventually(t, "the client's statement is logged", func() bool { return strings.Contains(b.serverLog.String(), recorded) })
	log := b.serverLog.String()
	// A replica that is rebuilt logs in through the port, as a client does, and the guard's errors are kept.
	before, after, _ := strings.Cut(log, first)
	statements := regexp.MustCompile(server.GuardRole + ` .*00000: (statement|duration|received replication|disconnection|skipping)`)
	if statements.MatchString(log) || strings.Contains(after, "00000: connection ") {
		t.Errorf("the guard's sessions were logged:\n%s", log)
	}
	for _, line := range []string{"connection received", "connection authorized"} {
		if !strings.Contains(before, fmt.Sprintf("[%d] LOG:  00000: %s", conn.PID(), line)) {
			t.Errorf("the client's %q was not logged:\n%s", line, log)
		}
	}
}

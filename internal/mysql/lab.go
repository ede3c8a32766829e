package mysql

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
	"cellmend/internal/sched"
)

// ErrNoSession means that Misconfigure changed nothing.
var ErrNoSession = errors.New("no session could be opened")

// Misconfigure changes one of a replica's settings over SQL, as a careless administrator on its machine would.
// The settings and values are those of the replica API.
func Misconfigure(ctx context.Context, dataDir, setting, value string) error {
	statements, err := misconfiguration(setting, value)
	if err != nil {
		return err
	}
	// A replica can lead before its server has started. One that is starting none may have no data, which takes long to mend.
	const betweenRuns = 2 * time.Second
	session, err := connect(ctx, dataDir)
	for seen := time.Now(); err != nil && time.Since(seen) < betweenRuns && sched.Rest(ctx, retryEvery); {
		if session, err = connect(ctx, dataDir); server.RunsOn(home.In(dataDir).Path(home.CurrentData)) {
			seen = time.Now()
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoSession, err)
	}
	defer session.Close()
	// A repair may come between two of the statements.
	const receiverRuns, threadsRun, noSource, lockTimeout = 3021, 3081, 1200, 1205
	for {
		switch err := session.Exec(ctx, statements...); server.Refusal(err) {
		case receiverRuns, threadsRun, noSource:
		case lockTimeout:
			return fmt.Errorf("%w that did not wait behind a commit: %w", ErrNoSession, err)
		default:
			return err
		}
	}
}

func connect(ctx context.Context, dataDir string) (*server.Session, error) {
	session, err := server.Connect(home.In(dataDir).Path(home.Run))
	if err != nil {
		return nil, err
	}
	if err := session.Exec(ctx, "set lock_wait_timeout = 2"); err != nil {
		session.Close()
		return nil, err
	}
	return session, nil
}

func misconfiguration(setting, value string) ([]string, error) {
	statements := map[string][]string{
		"fetch no": {"stop replica io_thread"}, "fetch yes": {"start replica io_thread"},
		"apply no": {"stop replica sql_thread"}, "apply yes": {"start replica sql_thread"},
		"read-only no": {"set global read_only = 0"}, "read-only yes": {"set global super_read_only = 1"},
		"ack no":      {"set global rpl_semi_sync_source_enabled = 0, global rpl_semi_sync_source_timeout = 10000"},
		"source none": {"stop replica", "reset replica all"},
	}[setting+" "+value]
	if source, err := netip.ParseAddrPort(value); setting == "source" && err == nil {
		change := fmt.Sprintf("change replication source to source_host = '%s', source_port = %d", source.Addr().WithZone(""), source.Port())
		statements = []string{"stop replica", change, "start replica"}
	}
	if statements == nil {
		return nil, fmt.Errorf("MySQL has no counterpart of %s=%s: use fetch, apply or read-only with yes or no, ack with no, "+
			"or source with an address or none", setting, value)
	}
	return statements, nil
}

// SmallServer returns the settings with which labs and tests keep a server's memory, threads and files few.
func SmallServer() []string {
	settings := []string{
		"innodb_buffer_pool_size=64M", "innodb_log_buffer_size=4M", "innodb_redo_log_capacity=32M",
		"innodb_use_native_aio=0", "innodb_read_io_threads=1", "innodb_write_io_threads=1", "innodb_purge_threads=1",
		"innodb_page_cleaners=1", "innodb_doublewrite_pages=16", "innodb_log_writer_threads=0",
		// The limit on a row's length needs one of the first kinds of memory to be counted.
		"performance_schema_max_memory_classes=256",
	}
	const unneeded = `accounts_size hosts_size users_size digests_size error_size session_connect_attrs_size max_digest_length
		events_stages_history_size events_statements_history_size events_transactions_history_size events_waits_history_size
		events_stages_history_long_size events_statements_history_long_size events_transactions_history_long_size
		events_waits_history_long_size max_table_instances max_file_instances max_cond_instances max_mutex_instances
		max_rwlock_instances max_socket_instances max_program_instances max_prepared_statements_instances max_table_handles
		max_index_stat max_table_lock_stat max_metadata_locks max_stage_classes max_statement_classes
		max_mutex_classes max_rwlock_classes max_cond_classes max_sql_text_length`
	for size := range strings.FieldsSeq(unneeded) {
		settings = append(settings, "performance_schema_"+size+"=0")
	}
	return settings
}

package server

import (
	"fmt"
	"slices"
	"syscall"

	"cellmend/internal/mysql/binlog"
)

// Each setting here is name=value, with the value as the server shows it.

// defaultSettings differ from MySQL's own, and the operator may change them.
func defaultSettings() []string {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for a wrong argument.
	files := min(limit.Max, 1<<20)
	return []string{
		// While the server keeps its files open, any writer that closes one is known to be another program.
		fmt.Sprint("open_files_limit=", files), fmt.Sprint("innodb_open_files=", files/2),
		// A follower scans a table that has no key once for each changed row, and may never catch up.
		"sql_require_primary_key=1",
		// If such a table is allowed, a follower scans it once for each event, which MySQL ends at 8 KiB of rows.
		fmt.Sprint("binlog_row_event_max_size=", 1<<20),
		// Triggers and functions would otherwise need SUPER. They are safe, since the binlog has rows.
		"log_bin_trust_function_creators=1",
	}
}

// closedSettings leave the socket as the only way in, and the log as the only way to change the data.
func closedSettings() []string {
	return []string{
		"skip_networking=1", "loose-mysqlx=OFF", "tls_version=", "admin_tls_version=", "auto_generate_certs=0",
		"caching_sha2_password_auto_generate_rsa_keys=0", "loose-sha256_password_auto_generate_rsa_keys=0",
		"persisted_globals_load=0", "secure_file_priv=NULL", "partial_revokes=1", "event_scheduler=DISABLED",
		// Each server would decide by itself whether to grant rights to a routine's maker, and an applier has other roles and another user.
		"automatic_sp_privileges=0",
	}
}

// guardedSettings are those of every run under a guard.
func guardedSettings() []string {
	return slices.Concat(closedSettings(), RoleSettings(false), []string{
		"gtid_mode=ON", "enforce_gtid_consistency=ON", "skip_replica_start=1",
		// Without this a restarted follower loses a prepared XA transaction.
		"log_replica_updates=1",
		"plugin_load=semisync_source.so;mysql_clone.so", "rpl_semi_sync_source=FORCE_PLUS_PERMANENT", "clone=FORCE_PLUS_PERMANENT",
		// The guard's log is the durable one.
		"sync_binlog=0", "sync_relay_log=0", "innodb_flush_log_at_trx_commit=2",
		"binlog_expire_logs_auto_purge=0", "max_relay_log_size=16M",
		// The server may write one whole event past this limit, and adds the checksums later.
		fmt.Sprint("max_binlog_cache_size=", binlog.MaxTransaction-4<<20),
		// No other engine undoes a statement that never got its write quorum.
		"disabled_storage_engines=MyISAM,MRG_MYISAM,MEMORY,CSV,ARCHIVE,BLACKHOLE,FEDERATED,NDBCLUSTER",
		// From 9.6 a primary would run cascades in its SQL layer, which leaves out some that its followers run.
		"loose-innodb_native_foreign_keys=1",
		// It shows the variables of a session whose statement is screened.
		"performance_schema=1",
		// The notes say at once when replication is stopped.
		"log_error_verbosity=3",
	})
}

// The variables by which a server refuses writes.
const (
	ReadOnly      = "read_only"
	SuperReadOnly = "super_read_only"
)

// RoleSettings are those that can be changed while a server runs, and that its role depends on. They are to be set in this order.
func RoleSettings(primary bool) []string {
	common := []string{
		"rpl_semi_sync_source_timeout=4294967295", "rpl_semi_sync_source_wait_point=AFTER_SYNC",
		"rpl_semi_sync_source_wait_no_replica=1", "rpl_semi_sync_source_wait_for_replica_count=1",
		"binlog_format=ROW", "binlog_checksum=CRC32", "offline_mode=0",
		// InnoDB must commit in the log's order, so that a crash leaves it with a beginning of the log.
		"binlog_order_commits=1", "replica_preserve_commit_order=1",
	}
	if primary {
		return append(common, "rpl_semi_sync_source_enabled=1", ReadOnly+"=0")
	}
	return append([]string{SuperReadOnly + "=1", "rpl_semi_sync_source_enabled=0", strictApplying}, common...)
}

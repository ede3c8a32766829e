package handover

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"cellmend/internal/engine/kind"
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/server"
)

// Each setting of an adopted server is in one of these lists, or must have the value that a shard has. So one that a later MySQL adds is
// refused, and not lost.
const (
	// meaningful settings can change a value, a result, or whether a statement succeeds. A shard keeps them.
	meaningful = `time_zone sql_mode character_set_server collation_server character_set_filesystem lower_case_table_names lc_time_names
		lc_messages auto_increment_* innodb_autoinc_lock_mode autocommit completion_type transaction_isolation innodb_rollback_on_timeout
		innodb_deadlock_detect *lock_wait_timeout group_concat_max_len max_sort_length max_allowed_packet max_error_count max_execution_time
		max_join_size max_points_in_geometry max_sp_recursion_depth cte_max_recursion_depth regexp_*_limit windowing_use_high_precision
		block_encryption_mode sysdate_is_now explicit_defaults_for_timestamp sql_generate_invisible_primary_key show_gipk_*
		sql_require_primary_key restrict_fk_on_non_standard_key updatable_views_with_limit innodb_strict_mode innodb_default_row_format
		innodb_page_size innodb_ft_*_token_size innodb_ft_enable_stopword innodb_ft_*_stopword_table ngram_token_size local_infile
		activate_*_roles* default_password_lifetime disconnect_on_expired_password password_history
		password_require_current password_reuse_interval mysql_native_password validate_password.* optimizer_switch
		information_schema_stats_expiry`
	// harmless settings bear only on speed, room, files, logs, replication and the way in. Those are the fleet's to decide.
	harmless = `user port socket pid_file *dir *_directory innodb_directories innodb_*_file_path secure_file_priv symbolic_links bind_address
		admin_* mysqlx* ssl* tls_* require_secure_transport *_key_path *auto_generate* name_resolve networking external_locking host_cache*
		back_log thread_* max_connections max_user_connections max_connect_errors max_prepared_stmt_count connect_timeout wait_timeout
		interactive_timeout net_* open_files_limit memlock large_pages core_file daemonize console container_aware server_memory upgrade
		log_* general_log* slow_* long_query_time min_examined_row_limit performance_schema* max_digest_length profiling* optimizer_*
		binlog_* max_binlog_* relay_log* max_relay_log_size sync_* server_id* gtid_* enforce_gtid_consistency replica_* replicate_* slave_*
		source_* master_* rpl_* report_* group_replication_* clone_* read_only super_read_only event_scheduler disabled_storage_engines
		*_buffer_size *_cache *_cache_size *_cache_instances *_block_size *_prealloc_size key_cache_* myisam_* ft_* concurrent_insert
		delay_key_write tmp_table_size max_heap_table_size temptable_* internal_tmp_mem_storage_engine *_max_mem_size *connection_memory_*
		eq_range_index_dive_limit max_seeks_for_key max_length_for_sort_data persisted_globals_load
		innodb_adaptive_* innodb_autoextend_increment innodb_buffer_pool_* innodb_change_buffer* innodb_checksum_algorithm innodb_compression_*
		innodb_*concurrency* innodb_dedicated_server innodb_doublewrite* innodb_fast_shutdown innodb_file_per_table innodb_fill_factor
		innodb_flush* innodb_fsync_threshold innodb_idle_flush_pct innodb_io_capacity* innodb_log_* innodb_lru_scan_depth innodb_max_*
		innodb_monitor_* innodb_numa_interleave innodb_old_blocks_* innodb_online_alter_log_max_size innodb_open_files innodb_page_cleaners
		innodb_print_* innodb_purge_* innodb_*read_ahead* innodb_redo_log_capacity innodb_rollback_segments innodb_spin_* innodb_stats_*
		innodb_status_* innodb_sync_* innodb_*_threads innodb_undo_log_truncate innodb_undo_tablespaces innodb_use_* partial_revokes`
)

func listed(name, patterns string) bool {
	return slices.ContainsFunc(strings.Fields(patterns), func(pattern string) bool {
		matches, _ := path.Match(pattern, name) // The patterns are sound.
		return matches
	})
}

// matters reports whether a setting may bear on what data means.
func matters(name string) bool { return listed(name, meaningful) || !listed(name, harmless) }

// thoseThatMatter takes and returns settings as name=value.
func thoseThatMatter(settings []string) []string {
	return slices.DeleteFunc(slices.Clone(settings), func(setting string) bool { return !matters(server.NameOf(setting)) })
}

// kept returns the settings that the shard is to keep, but for the zone.
func (o options) kept() (settings []string) {
	for _, name := range slices.Sorted(maps.Keys(o)) {
		if name != server.ZoneVariable && (listed(name, meaningful) || o[name].origin == byOperator && matters(name)) {
			settings = append(settings, name+"="+o[name].value)
		}
	}
	return settings
}

// obstacles names the settings that a shard would lose. The server has those that it keeps.
func (o options) obstacles(ctx context.Context, session *server.Session) (obstacles []string, _ error) {
	for _, name := range slices.Sorted(maps.Keys(o)) {
		had := o[name]
		if !matters(name) || listed(name, meaningful) || had.origin == byOperator {
			continue
		}
		has, err := session.Show(ctx, "`"+strings.ReplaceAll(name, "`", "``")+"`")
		if err != nil && server.Refusal(err) == 0 {
			return nil, err
		}
		if err == nil && server.Canonical(has) == server.Canonical(had.value) {
			continue
		}
		// The value is left out, since it may be a secret.
		remedy := "give it with --set to keep it, or take it out there"
		if kind.CheckMySQLSetting(name, had.value) != nil {
			remedy = "a shard can't have it, so take it out there once the application does without it"
		}
		obstacles = append(obstacles, fmt.Sprintf("%s is set by %s, and may change what the data means: %s", name, had.origin, remedy))
	}
	return obstacles, nil
}

// zone returns one that means on every host what the old server's did on this.
func (a Adoption) zone(ctx context.Context, session *server.Session, had option) (zone, obstacle string, err error) {
	used := zonesUsed(a.From)
	switch {
	case had.origin == byShard && slices.Equal(used, []string{server.HostZone}):
		had.value = server.HostZone // A server that is run with --no-defaults ignores what was handed back to it.
	case had.value != "":
	case !hasRun(a.From) && session.WasInShard(ctx):
		had.value = server.UTC // It is a backup that does not say.
	default:
		had.value = server.HostZone
	}
	rules, err := session.ZoneRules(ctx, had.value)
	if err != nil || rules == nil {
		return "", fmt.Sprintf("the data's zone tables lack the time zone %q", had.value), err
	}
	// Only the binlog can show a zone that was on the server's command line.
	agrees := len(used) == 0 || had.origin == byOperator || slices.Contains(used, had.value)
	for i := 0; i < len(used) && !agrees; i++ {
		other, err := session.ZoneRules(ctx, used[i])
		if agrees = other.Equal(rules); err != nil {
			return "", "", err
		}
	}
	if !agrees {
		return "", fmt.Sprintf("its time zone seems to be %s, but its binlog has times only in %s: give the server's own with --set %s=ZONE",
			had.value, server.Some(used), server.ZoneVariable), nil
	}
	if zone = had.value; strings.EqualFold(zone, server.HostZone) {
		zone, err = session.NameZone(ctx, rules, hostZoneName())
	}
	return zone, "", err
}

// hostZoneName guesses at the name of this machine's zone.
func hostZoneName() string {
	name, given := os.LookupEnv("TZ")
	if name = strings.TrimPrefix(name, ":"); !given || filepath.IsAbs(name) {
		name, _ = os.Readlink("/etc/localtime") // The zone then gets a name of its own.
		_, name, _ = strings.Cut(name, "zoneinfo/")
	}
	return name
}

// zonesUsed returns those of the latest binlog that has any, if a data directory has such a file among its last few.
func zonesUsed(data string) []string {
	const few = 4
	indexes, _ := filepath.Glob(filepath.Join(data, "*.index")) // Without them there is only less to go by.
	for _, index := range slices.DeleteFunc(indexes, func(name string) bool { return strings.Contains(filepath.Base(name), "relay") }) {
		list, _ := os.ReadFile(index)
		names := strings.Fields(string(list))
		for _, name := range slices.Backward(names[max(0, len(names)-few):]) {
			file, err := os.Open(filepath.Join(data, filepath.Base(name)))
			if err != nil {
				continue
			}
			zones := binlog.ZonesIn(file)
			if file.Close(); len(zones) > 0 {
				return zones
			}
		}
	}
	return nil
}

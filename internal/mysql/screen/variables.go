package screen

import (
	"slices"
	"strings"

	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// A session may have its own value of these variables. Any other, such as one that a later MySQL adds, must have the server's.
const (
	// carriedVariables go with each statement in the binlog, or are written into its text.
	carriedVariables = `auto_increment_* autocommit character_set_* collation_* default_collation_for_utf8mb4 default_table_encryption
		explicit_defaults_for_timestamp foreign_key_checks sql_auto_is_null sql_generate_invisible_primary_key sql_mode
		sql_require_primary_key timestamp unique_checks`
	// idleVariables decide how a statement is planned, limited, logged or reported, and not what a table then has.
	idleVariables = `big_tables binlog_* bulk_insert_buffer_size completion_type connection_memory_* cte_max_recursion_depth
		default_storage_engine default_tmp_storage_engine enable_secondary_engine_statistics end_markers_in_json eq_range_index_dive_limit
		explain_* generated_random_password_length global_connection_memory_tracking group_concat_max_len group_replication_consistency
		gtid_* histogram_generation_max_mem_size information_schema_stats_expiry innodb_ddl_* innodb_lock_wait_timeout
		innodb_parallel_read_threads innodb_table_locks innodb_tmpdir interactive_timeout internal_tmp_mem_storage_engine join_buffer_size
		keep_files_on_create lc_messages lock_wait_timeout long_query_time low_priority_updates max_delayed_threads max_error_count
		max_execution_time max_heap_table_size max_insert_delayed_threads max_join_size max_length_for_sort_data max_seeks_for_key
		max_sort_length max_sp_recursion_depth max_user_connections min_examined_row_limit myisam_* net_* optimizer_* parser_max_mem_size
		preload_buffer_size print_identified_with_as_hex profiling* query_* range_* rbr_exec_mode read_buffer_size read_rnd_buffer_size
		secondary_engine_cost_threshold select_into_* session_track_* set_operations_buffer_size show_* sort_buffer_size sql_big_selects
		sql_buffer_result sql_log_off sql_notes sql_quote_show_create sql_safe_updates sql_select_limit sql_warnings
		terminology_use_previous tmp_table_size transaction_* updatable_views_with_limit wait_timeout windowing_use_high_precision
		xa_detach_on_prepare max_allowed_packet restrict_fk_on_non_standard_key`
)

// hostZone is the value of time_zone that means another zone on each host.
const hostZone = server.HostZone

// readIn reports whether some expressions in lower case may read a variable. Any may read one that allSettings lacks, and the zone.
func readIn(expressions, variable string) bool {
	named := settingNamed(variable) &^ zone
	return named == 0 || named.first().shownIn(expressions)
}

// unusual returns the variables in which a session differs from an applier, and that are not known to be harmless.
func unusual(client server.Client) (names []string) {
	for name, value := range client.Own {
		global, shared := client.Global[name]
		switch {
		case name == "insert_id":
			global = "0" // No other variable that only sessions have is read by DDL.
		case name == "innodb_strict_mode" && server.Canonical(value) == "1":
			continue // What a strict session accepts, any applier does.
		case name == "lc_time_names" && value == settingNamed(name).first().usual:
			continue // An applier has that for a statement which names no other, whatever is declared.
		case !shared, name == zoneVariable && (client.Zoneless || !strings.EqualFold(value, hostZone)):
			continue
		}
		if server.Canonical(value) != server.Canonical(global) && !listed(name, carriedVariables+" "+idleVariables) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func dialectOf(client server.Client) syntax.Dialect {
	return syntax.DialectOf(strings.ToUpper(client.Own["sql_mode"]), client.Own["character_set_client"])
}

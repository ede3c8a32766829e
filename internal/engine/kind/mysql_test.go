package kind

import (
	"strings"
	"testing"
)

func TestAGuardsOwnMySQLSettingsAreRefused(t *testing.T) {
	for names, allowed := range map[string]bool{
		"max_connections innodb_buffer_pool_size sql_mode sql_safe_updates replica_parallel_workers binlog_row_image lower_case_table_names": true,
		"sync_binlog log_bin skip_log_bin loose_read_only super_read_only gtid_mode rpl_semi_sync_source_timeout replicate_ignore_db":        false,
		"log_replica_updates replica_skip_errors innodb_force_recovery default_storage_engine event_scheduler port datadir init_file":        false,
		"skip_grant_tables plugin_load_add server_id max-connections Max_Connections":                                                        false,
	} {
		for name := range strings.FieldsSeq(names) {
			if key, err := (&MySQL{Settings: map[string]string{name: "1"}}).Check(1); (err == nil) != allowed || !allowed && key != "settings."+name {
				t.Errorf("%s gives %v at %q", name, err, key)
			}
		}
	}
}

func TestValuesThatWouldMakeMySQLsReplicasDifferAreRefused(t *testing.T) {
	for setting, allowed := range map[string]bool{
		"time_zone=+01:00": true, "time_zone=system": false, "default_time_zone=SYSTEM": false,
		"innodb_native_foreign_keys=ON": true, "innodb_native_foreign_keys=0": false,
	} {
		name, value, _ := strings.Cut(setting, "=")
		if err := CheckMySQLSetting(name, value); (err == nil) != allowed {
			t.Errorf("%s gives %v", setting, err)
		}
	}
}

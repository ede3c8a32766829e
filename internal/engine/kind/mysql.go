package kind

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"cellmend/api"
)

// mysql is the kind of cmd/cellmend-mysql. Its clients choose a shard, so it owns no keys.
func mysql() Kind {
	return Kind{Name: "mysql", Title: "MySQL", Program: "cellmend-mysql", Adopts: true, StoresSHA2: true}
}

// MySQL is what a group's MySQL servers are to be like.
type MySQL struct {
	Settings  map[string]string `yaml:"settings,omitempty"`
	Overrides Overrides         `yaml:"overrides,omitempty"`
}

// Overridden implements Block.
func (m *MySQL) Overridden() Overrides { return m.Overrides }

// Check implements Block. Whether a server takes a setting, only a trial shows.
func (m *MySQL) Check(shards int) (string, error) {
	return m.Overrides.check(m.Settings, shards, checkMySQLSettings)
}

func checkMySQLSettings(settings map[string]string, _ int) (string, error) {
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if err := CheckMySQLSetting(name, settings[name]); err != nil {
			return "settings." + name, err
		}
	}
	return "", nil
}

// Declaration implements Block.
func (m *MySQL) Declaration(shard string) *api.Declaration {
	d, settings := new(api.Declaration), m.Overrides.settingsOf(shard, m.Settings)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		d.Settings = append(d.Settings, name+"="+strings.ReplaceAll(strings.TrimSpace(settings[name]), shardMark, shard))
	}
	return d
}

// CheckMySQLSetting refuses one that is malformed, or that a guard must decide itself.
func CheckMySQLSetting(name, value string) error {
	is := func(pattern string) bool { return regexp.MustCompile("^(" + pattern + ")$").MatchString(name) }
	refuse := func(why string) error { return fmt.Errorf("%s can't be set, since %s: remove it", name, why) }
	switch {
	case !is(`[a-z][a-z0-9_]*`):
		return fmt.Errorf("%q is not the name of a system variable: write it in lower case, with underscores", name)
	case strings.ContainsAny(strings.TrimSpace(value), "\n\r\x00"):
		return fmt.Errorf("the value of %s must be one line: fold a long one with >", name)
	case is(`replica_parallel_workers|replica_pending_jobs_size_max|log_bin_trust_function_creators`),
		is(`binlog_(cache_size|stmt_cache_size|row_image|row_metadata|transaction_compression.*)`):
		return nil
	case is(`(rpl|replica|replicate|slave|master|source|report|group_replication|clone|ndb.*)_.*|server_id.*|.*_updates`) &&
		!is(`sql_safe_updates|low_priority_updates`), is(`.*(binlog|log_bin|relay_log|gtid|read_only).*|offline_mode|xa_.*`):
		return refuse("the guard manages replication and the server's role")
	case is(`performance_schema(_max_thread_.*)?`):
		return refuse("the guard reads the variables of sessions there")
	case is(`innodb_(force_.*|flush_log_at_trx_commit|flush_method|doublewrite|fast_shutdown|validate_.*)|tc_heuristic_recover`):
		return refuse("recovery from a crash depends on it")
	case is(`.*storage_engines?|event_scheduler|.*encrypt.*|keyring.*|div_precision_increment|default_week_format`) &&
		!is(`internal_tmp_mem_storage_engine`):
		return refuse("what it allows would not be kept through a failover")
	case is(`(default_)?time_zone`) && strings.EqualFold(strings.TrimSpace(value), "SYSTEM"):
		return fmt.Errorf(`%s can't be SYSTEM, which may be another zone on each host: remove it, or give an offset such as "+01:00"`, name)
	case is(`innodb_native_foreign_keys`) && !slices.Contains([]string{"1", "on", "true"}, strings.ToLower(strings.TrimSpace(value))):
		return fmt.Errorf("%s can't be turned off, since a primary and its followers would then run different cascades: remove it", name)
	case is(`automatic_sp_privileges`) && !slices.Contains([]string{"0", "off", "false"}, strings.ToLower(strings.TrimSpace(value))):
		return fmt.Errorf("%s can't be turned on, since a primary and its followers could then grant different rights: remove it", name)
	case is(`port|socket|bind_address|(admin|mysqlx|ssl|tls)(_.*)?|require_secure_transport|.*auto_generate.*`):
		return refuse("clients come through the guard's port, which has the host's certificate")
	case is(`.*(dir|directory|directories|_path|plugin.*)|pid_file|log_error.*|secure_file_priv|persist.*|partial_revokes`),
		is(`(skip|loose|enable|disable|maximum|init|defaults)_.*|initialize.*|user|chroot|daemonize|upgrade|help|version|validate_config`):
		return refuse("the guard decides how the server starts, and where its files are")
	}
	return nil
}

// Package survey looks at running PostgreSQL servers that cellmend does not
// manage, and says what adopting them would change. It only reads.
package survey

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/archivecmd"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/server"
)

// Server is one server's account of itself.
type Server struct {
	Addr    string
	Version int
	System  uint64
	Standby bool
	// Position is the end of a primary's WAL, or how far a standby has replayed.
	Position string
	// Timeline is the one that it writes or receives. LacksHistory says that pg_wal has no history file for it.
	Timeline     uint32
	LacksHistory bool
	// Source is what a standby streams from, if it does.
	Source    string
	Paused    bool
	Followers []Follower
	Bytes     uint64
	// Settings holds those that are not at their defaults.
	Settings map[string]string
	// Archive holds those that say how it archives, which it hides while archive_mode is off.
	Archive map[string]string
	// Carried holds, as name=value, those that would not move with the data directory.
	Carried []string
	// Meaning is what must stay as it is, and Unsettled says what of it the server's next start would change.
	Meaning   Meaning
	Unsettled []string
	// Altered names those of Meaning that ALTER SYSTEM has set.
	Altered []string
	// defaults has the built-in value of each setting that may be in Meaning, if it has one.
	defaults map[string]*string
	// ConfigFile is the first that it reads.
	ConfigFile string
	// UnusedMain says that the data directory has a postgresql.conf with settings, which the server does not read.
	UnusedMain bool
	// Archiver is that process's ID, or 0. Overdue counts the files that wait for it, if its last try failed, or else those that have waited over 10 s.
	Archiver, Overdue int
	// Mistakes are the errors in its configuration files.
	Mistakes []string
	// Unlogged names the databases that have unlogged tables or sequences.
	Unlogged      []string
	Tablespaces   []string
	PhysicalSlots []string
	// LaggingSlots are the logical ones that need much WAL, and StrandedSlots those that need WAL of an earlier timeline.
	LaggingSlots, StrandedSlots []string
	// WeakCommits are the roles' and databases' settings that commit asynchronously.
	WeakCommits []string
	// WeakRoles may log in, but have no SCRAM password.
	WeakRoles []string
	// GuardRole says that a role has the guard's name, and GuardRoleTaken that it is someone else's: neither a superuser nor one that a release has left.
	GuardRole, GuardRoleTaken bool
	Patroni                   bool
	// PidFile and RulesText are the content of postmaster.pid and pg_hba.conf.
	PidFile   string
	RulesText []byte
	// RulesInside says that pg_hba.conf is in the data directory.
	RulesInside bool
	RulesPath   string
	Rules       string
}

// Follower is a standby as its source sees it.
type Follower struct {
	Name, State, Sync string
	LagBytes          int64
}

// Streaming is how many of its followers are past their start.
func (s *Server) Streaming() (count int) {
	for _, follower := range s.Followers {
		if follower.State == "streaming" {
			count++
		}
	}
	return count
}

// Archiving returns how it will archive once it has these settings too, each name=value.
func (s *Server) Archiving(more []string) archivecmd.Method {
	settings := map[string]string{"archive_mode": "off"}
	maps.Copy(settings, s.Archive)
	maps.Copy(settings, archivecmd.ByName(more))
	if slices.Contains([]string{"off", "false", "no", "0"}, strings.ToLower(settings["archive_mode"])) {
		return archivecmd.Method{Kind: archivecmd.Idle}
	}
	return archivecmd.Of(settings)
}

const query = `with here as (select pg_is_in_recovery() as standby, current_setting('data_directory') as data,
		case when pg_is_in_recovery() then pg_last_wal_replay_lsn() else pg_current_wal_lsn() end as lsn, '` + server.GuardRole + `' as guard),
	now as (select *, case when standby then coalesce((select received_tli from pg_stat_wal_receiver where received_tli > 0), (select timeline_id from pg_control_checkpoint()))
		else ('x' || left(pg_walfile_name(lsn), 8))::bit(32)::int end as timeline from here)
	select json_build_object(
	'Version', current_setting('server_version_num')::int / 10000,
	'System', (select system_identifier from pg_control_system()),
	'Standby', standby, 'Position', lsn, 'Timeline', timeline,
	'LacksHistory', timeline > 1 and (pg_stat_file('pg_wal/' || lpad(upper(to_hex(timeline)), 8, '0') || '.history', true)).size is null,
	'Archive', (select json_object_agg(name, current_setting(name, true))
		from unnest('{archive_mode,archive_command,archive_library,basic_archive.archive_directory}'::text[]) name where current_setting('archive_mode') <> 'off'),
	'Source', (select sender_host || ':' || sender_port from pg_stat_wal_receiver where status = 'streaming'),
	'Paused', case when standby then pg_is_wal_replay_paused() end,
	'Followers', (select json_agg(json_build_object('Name', application_name, 'State', state, 'Sync', sync_state, 'LagBytes', lsn - replay_lsn)
		order by application_name) from pg_stat_replication r
		where not exists (select from pg_replication_slots where active_pid = r.pid and slot_type = 'logical')),
	'Bytes', (select sum(pg_database_size(oid)) from pg_database),
	'Settings', (select json_object_agg(name, current_setting(name)) from pg_settings
		where source in ('configuration file', 'command line') and setting is distinct from boot_val),
	'Carried', array(select name || '=' || setting from pg_file_settings f where name is not null and not starts_with(sourcefile, data || '/')
			and not exists (select from pg_file_settings later
				where lower(later.name) = lower(f.name) and later.seqno > f.seqno and later.sourcefile <> data || '/` + server.OverridesFile + `') order by seqno)
		|| array(select name || '=' || current_setting(name) from pg_settings where source = 'command line'),
	'ConfigFile', current_setting('config_file'), 'Archiver', (select pid from pg_stat_activity where backend_type = 'archiver'),
	'Overdue', (select count(*) from pg_ls_archive_statusdir() where name like '%.ready'
		and (modification < now() - interval '10 s' or (select last_failed_time > coalesce(last_archived_time, '-infinity') from pg_stat_archiver))),
	'UnusedMain', current_setting('config_file') <> data || '/` + server.MainFile + `'
		and encode(pg_read_binary_file('` + server.MainFile + `', 0, 1 << 24, true), 'escape') ~ '(?n)^[ \t]*[A-Za-z]'
		and not exists (select from pg_file_settings where sourcefile = data || '/` + server.MainFile + `'),
	'Mistakes', array(select concat_ws(': ', sourcefile || ' line ' || sourceline, name, error) from pg_file_settings f where error is not null
		and not exists (select from pg_settings s where lower(s.name) = lower(f.name) and pending_restart) order by seqno),
	'Unlogged', array(select datname from pg_database where exists (select from pg_ls_dir('base/' || oid, true, false) file where file ~ '^[0-9]+_init$') order by 1),
	'Tablespaces', array(select spcname from pg_tablespace where spcname not in ('pg_default', 'pg_global')),
	'PhysicalSlots', array(select slot_name from pg_replication_slots where slot_type = 'physical' and not temporary order by 1),
	'LaggingSlots', array(select slot_name from pg_replication_slots where slot_type = 'logical' and not standby and lsn - restart_lsn > 128 << 20 order by 1),
	'StrandedSlots', array(select slot_name from pg_replication_slots where slot_type = 'logical' and case when not standby then
		(select max(name) from pg_ls_waldir() where substr(name, 9) = substr(pg_walfile_name(restart_lsn + 1), 9)) < pg_walfile_name(restart_lsn + 1) end order by 1),
	'WeakCommits', array(select concat(coalesce(nullif(setrole, 0)::regrole::text, 'all'), ' in ', coalesce(datname, 'all'))
		from pg_db_role_setting left join pg_database d on d.oid = setdatabase, unnest(setconfig) s where s ~* '^synchronous_commit=(off|local|false|no|0)$' order by 1),
	'WeakRoles', array(select rolname from pg_authid where rolcanlogin and coalesce(rolpassword, '') !~ '^SCRAM-' order by 1),
	'GuardRole', exists (select from pg_authid where rolname = guard),
	'GuardRoleTaken', exists (select from pg_authid where rolname = guard and not rolsuper and coalesce(rolpassword, '') !~ '^SCRAM-SHA-256[$]1:'),
	'Patroni', exists (select from pg_stat_activity where application_name like 'Patroni%'),
	'PidFile', pg_read_file('postmaster.pid'), 'RulesText', encode(pg_read_binary_file(current_setting('hba_file')), 'base64'),
	'RulesInside', current_setting('hba_file') = data || '/` + server.RulesFile + `',
	'RulesPath', current_setting('hba_file'), 'Rules', (` + hba.Query + `)) from now`

// Connect opens a read-only session as a superuser. The password is used unless conninfo leads to another.
func Connect(ctx context.Context, conninfo, password string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(conninfo)
	if err != nil {
		return nil, err
	}
	if config.Password == "" {
		config.Password = password
	}
	config.RuntimeParams["application_name"] = "cellmend_survey"
	config.RuntimeParams["default_transaction_read_only"] = "on"
	config.RuntimeParams["search_path"] = "pg_catalog"
	config.RuntimeParams["client_encoding"] = "UTF8"
	return pgconn.ConnectConfig(ctx, config)
}

// Ask runs a query at an isolation level that a standby allows. To set that for the whole session would hide the server's own default.
func Ask(ctx context.Context, conn *pgconn.PgConn, query string) ([]string, error) {
	return server.Row(ctx, conn, "set transaction isolation level read committed; "+query)
}

// Look asks a server about itself.
func Look(ctx context.Context, conn *pgconn.PgConn) (*Server, error) {
	s := &Server{Addr: conn.Conn().RemoteAddr().String()}
	// Reading the files first has this session mark the settings that only await a restart.
	row, err := Ask(ctx, conn, "select from pg_file_settings")
	if err == nil {
		row, err = Ask(ctx, conn, query)
	}
	if err == nil {
		err = json.Unmarshal([]byte(row[0]), s)
	}
	if err == nil {
		err = s.readMeaning(ctx, conn)
	}
	if err != nil {
		return nil, fmt.Errorf("asking %s about itself, which takes a superuser: %w", s.Addr, err)
	}
	return s, nil
}

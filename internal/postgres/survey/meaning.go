package survey

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/archivecmd"
	"cellmend/internal/postgres/server"
)

// Meaning has the settings that can change a value or a result, by their names in lower case.
// The values are the server's own, before any role's or database's settings.
type Meaning map[string]string

// Lacks returns the settings to which a primary gives other values, with those values.
func (m Meaning) Lacks(primary Meaning) Meaning {
	lacked := Meaning{}
	for name, value := range primary {
		// A built-in setting that one side does not know is of a later minor release, and would keep that server from starting.
		if own, known := m[name]; known && own != value || !known && isCustom(name) {
			lacked[name] = value
		}
	}
	for name, own := range m {
		if _, known := primary[name]; !known && isCustom(name) && own != "" && len(primary) > 0 {
			lacked[name] = ""
		}
	}
	return lacked
}

// List gives each as name=value, in order.
func (m Meaning) List() (settings []string) {
	for _, name := range slices.Sorted(maps.Keys(m)) {
		settings = append(settings, name+"="+m[name])
	}
	return settings
}

func isCustom(name string) bool { return strings.Contains(name, ".") }

// changesNoResult reports whether a setting that a session could change is known to leave every value and result alone.
// Any other counts, since an application or an extension may read settings of its own.
func changesNoResult(name, category string) bool {
	begins := func(text string, prefixes ...string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(text, prefix) })
	}
	return begins(category, "Connections and Authentication", "Resource Usage", "Write-Ahead Log", "Replication", "Query Tuning",
		"Reporting and Logging", "Statistics", "Vacuuming", "Lock Management", "Error Handling", "Developer Options",
		"Client Connection Defaults / Shared Library") ||
		begins(name, "transaction_", "vacuum_", "cellmend.", "auto_explain.", "pg_stat_statements.", "pgaudit.", "repmgr.") ||
		strings.HasSuffix(name, "_timeout") || slices.Contains([]string{
		"client_min_messages", "lc_messages", "default_transaction_read_only", "dynamic_library_path", "extension_control_path",
		"default_tablespace", "temp_tablespaces", "default_toast_compression", "gin_pending_list_limit",
	}, name)
}

// sourcesQuery gives sources. A server's settings do not show an application's own, nor a value that this session's role, database or client has overridden.
const sourcesQuery = `select json_build_object(
	'Known', (select json_object_agg(lower(name), json_build_object('Category', category, 'PerSession', context in ('user', 'superuser'),
		'Default', boot_val, 'Value', setting, 'Filed', source = 'configuration file',
		'Hidden', source in ('client', 'session', 'global', 'database', 'user', 'database user'))) from pg_settings),
	'Files', array(select lower(name) || '=' || setting from pg_file_settings where name is not null order by seqno),
	'Altered', array(select lower(name) || '=' || setting from pg_file_settings
		where name is not null and sourcefile = current_setting('data_directory') || '/` + server.OverridesFile + `' order by seqno),
	'Command', encode(pg_read_binary_file(process || '/cmdline'), 'base64'), 'Environment', encode(pg_read_binary_file(process || '/environ'), 'base64'))
	from concat('/proc/', split_part(pg_read_file('postmaster.pid'), chr(10), 1)) process`

// sources are the places from which a server takes its settings. The lists have name=value.
type sources struct {
	Known map[string]struct {
		Category, Value           string
		PerSession, Filed, Hidden bool
		Default                   *string
	}
	// Altered are those of Files that ALTER SYSTEM has written.
	Files, Altered []string
	// Command and Environment are the postmaster's, with a zero after each word.
	Command, Environment []byte
}

// commandSettings returns those on a postmaster's command line that a session may hide, or that the server does not list.
func commandSettings(words []string) (settings []string) {
	const takeValues = "BcCDdfhkNprStW-"
	for i := 1; i < len(words); i++ {
		letters, isOption := strings.CutPrefix(words[i], "-")
		for ; isOption && letters != ""; letters = letters[1:] {
			letter, value := letters[0], letters[1:]
			if letter == 'e' {
				settings = append(settings, "datestyle=euro")
			}
			if strings.IndexByte(takeValues, letter) < 0 {
				continue
			}
			if value == "" && i+1 < len(words) {
				i++
				value = words[i]
			}
			if name, given, found := strings.Cut(value, "="); found && (letter == 'c' || letter == '-') {
				settings = append(settings, strings.ToLower(strings.ReplaceAll(name, "-", "_"))+"="+given)
			}
			break
		}
	}
	return settings
}

// readMeaning finds the server's Meaning, has Carried keep it, and notes what of it a restart in a replica would change all the same.
func (s *Server) readMeaning(ctx context.Context, conn *pgconn.PgConn) error {
	var from sources
	row, err := Ask(ctx, conn, sourcesQuery)
	if err == nil {
		err = json.Unmarshal([]byte(row[0]), &from)
	}
	if err != nil {
		return err
	}
	command := archivecmd.ByName(commandSettings(strings.Split(string(from.Command), "\x00")))
	variables := archivecmd.ByName(strings.Split(string(from.Environment), "\x00"))
	environment := map[string]string{"datestyle": variables["pgdatestyle"], "client_encoding": variables["pgclientencoding"]}
	files, altered := archivecmd.ByName(from.Files), archivecmd.ByName(from.Altered)
	s.Meaning, s.defaults = Meaning{}, map[string]*string{}
	names := slices.Concat(slices.Collect(maps.Keys(from.Known)), slices.Collect(maps.Keys(files)), slices.Collect(maps.Keys(command)))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		known, listed := from.Known[name]
		if listed && !known.PerSession || changesNoResult(name, known.Category) {
			continue
		}
		s.defaults[name] = known.Default
		// A later value of DateStyle may give only the half that it changes.
		var layers []string
		if environment[name] != "" {
			layers = append(layers, environment[name])
		}
		value, commanded := command[name]
		inFile, filed := files[name]
		if commanded {
			layers = append(layers, value)
		} else if filed {
			layers = append(layers, inFile)
		}
		now, atStart := known.Value, known.Value
		if len(layers) > 0 || known.Default != nil && (known.Filed || known.Hidden) {
			atStart = s.spell(ctx, conn, name, layers...)
		}
		if !listed || known.Hidden {
			now = atStart
		}
		if s.Meaning[name] = now; commanded || environment[name] != "" {
			s.Carried = append(s.Carried, name+"="+now)
		}
		overriding, isAltered := altered[name]
		if isAltered {
			s.Altered = append(s.Altered, name)
		}
		switch {
		case isAltered && s.differs(ctx, conn, name, s.spell(ctx, conn, name, overriding)):
			s.Unsettled = append(s.Unsettled, fmt.Sprintf("%s is %q, but ALTER SYSTEM has %q", name, now, overriding))
		case s.differs(ctx, conn, name, atStart):
			s.Unsettled = append(s.Unsettled, fmt.Sprintf("%s is %q, but its files now give %q", name, now, atStart))
		}
	}
	return nil
}

// spell returns a setting's value as the server would show it, if it were given these values in turn.
// One that this session can't take, as a text search configuration of another database, stays as it is written.
func (s *Server) spell(ctx context.Context, conn *pgconn.PgConn, name string, values ...string) string {
	if s.defaults[name] != nil {
		values = slices.Insert(values, 0, *s.defaults[name])
	}
	var batch pgconn.Batch
	batch.ExecParams("begin isolation level read committed", nil, nil, nil, nil)
	for _, value := range values {
		batch.ExecParams("select pg_catalog.set_config($1, $2, true)", [][]byte{[]byte(name), []byte(value)}, nil, nil, nil)
	}
	batch.ExecParams("select setting from pg_catalog.pg_settings where pg_catalog.lower(name) = $1", [][]byte{[]byte(name)}, nil, nil, nil)
	results, err := conn.ExecBatch(ctx, &batch).ReadAll()
	if err = cmp.Or(conn.Exec(ctx, "rollback").Close(), err); err != nil || len(results[len(results)-1].Rows) == 0 {
		return values[len(values)-1]
	}
	return string(results[len(results)-1].Rows[0][0])
}

// differs reports whether a value from spell is not that of the server's Meaning. The server shows some as its files have them,
// such as a text search configuration with no schema, so its own is spelt too.
func (s *Server) differs(ctx context.Context, conn *pgconn.PgConn, name, spelt string) bool {
	return spelt != s.Meaning[name] && spelt != s.spell(ctx, conn, name, s.Meaning[name])
}

// ChangedBy says which of a group's settings, each name=value, would change the server's Meaning.
func (s *Server) ChangedBy(ctx context.Context, conn *pgconn.PgConn, settings []string) (changes []string) {
	declared := archivecmd.ByName(settings)
	for _, name := range slices.Sorted(maps.Keys(declared)) {
		if now, matters := s.Meaning[name]; matters && s.differs(ctx, conn, name, s.spell(ctx, conn, name, declared[name])) {
			changes = append(changes, fmt.Sprintf("its %s is %q, and the group's %q could change what its data means: "+
				"give this shard the same under overrides, or first change it on the server", name, now, declared[name]))
		}
	}
	return changes
}

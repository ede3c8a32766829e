package server

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"cellmend/internal/postgres/hba"
)

var settingForm = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_.]*=[^\n\r\x00]*$`)

const (
	// Conninfo leads a standby's WAL receiver to its own guard.
	Conninfo = "host=" + inherited + "/run port=5433 user=" + Superuser
	// KeptWAL is how much the server keeps in pg_wal beyond its own needs.
	KeptWAL = 256 << 20

	configFile = "server.conf"
	// MainFile is the data directory's own configuration. Data that came with none gets blankMain, without which no backup of it would start.
	MainFile  = "postgresql.conf"
	blankMain = "# This cluster's settings were outside its data directory when it was adopted.\n"
	// RulesFile is the operator's, in the data directory. The server reads hbaFile, beside it.
	RulesFile = "pg_hba.conf"
	hbaFile   = "cellmend_hba.conf"
	// CarriedFile holds the settings that an adopted server had from outside its data directory.
	CarriedFile = "adopted.conf"
	// CopiesFile holds the last configuration files that worked. It is in the data directory, so that a copy has its source's.
	CopiesFile = "cellmend_settings"
	// ProvenFile is its forerunner in version 0.3.
	ProvenFile = "cellmend_settings.json"
	// Every client reaches the server through its guard, so all are local.
	localRules = "local all,replication all scram-sha-256\n"
)

// LocalRules returns the lines that the server applies. They come before the operator's text in its file.
func (d *Dir) LocalRules(text string) string {
	if passwordless := hba.Passwordless(text); passwordless != "" || d.succession.inherited.Load() {
		return guardRule + passwordless + localRules
	}
	return localRules
}

// AsksForCertificates reports whether the rules that were last shared have an authority for clients' certificates.
func (d *Dir) AsksForCertificates() bool {
	text := d.sharedRules.Load()
	return text != nil && hba.HasAuthority(*text)
}

// MayAskNoPassword reports whether a server has ever been given rules that let someone in without one.
func (d *Dir) MayAskNoPassword() bool { return d.passwordless.Load() }

// arguments returns a server's command line, whose settings no file and no
// ALTER SYSTEM overrides.
func (d *Dir) arguments(data string, more []string) []string {
	return append([]string{"-D", d.Arg(data)}, options(Fixed(d.Version(data)), places(d, data), more)...)
}

// places returns the settings that say where a server's files and sockets are.
func places(d *Dir, data string) []string {
	return []string{
		"config_file=" + d.Arg(configFile), "hba_file=" + d.Arg(filepath.Join(data, hbaFile)), "data_directory=" + d.Arg(data),
		"ident_file=" + d.Arg(filepath.Join(data, "pg_ident.conf")), "external_pid_file=" + inherited + "/run/postmaster",
		"listen_addresses=", "port=5432", "unix_socket_directories=" + SocketDir, "unix_socket_group=", "unix_socket_permissions=0777", "ssl=off",
	}
}

// options gives settings as a server's command line has them.
func options(settings ...[]string) (args []string) {
	for _, setting := range slices.Concat(settings...) {
		args = append(args, "-c", setting)
	}
	return args
}

// Fixed returns the pinned settings that are the same for every server of a major version.
func Fixed(version int) []string {
	fixed := []string{
		"synchronous_commit=on", "fsync=on",
		// With these on, a server would go on with data that it knows to be wrong.
		"data_sync_retry=off", "ignore_invalid_pages=off",
		// A primary that crashed would come back showing commits that nobody else has.
		"restart_after_crash=off",
		// pg_rewind needs these, and so does a base backup from a standby.
		"full_page_writes=on", "wal_log_hints=on", fmt.Sprintf("wal_keep_size=%dMB", KeptWAL>>20),
		// WAL comes from the guard alone, and is replayed at once.
		"hot_standby=on", "restore_command=", "primary_slot_name=", "recovery_target_timeline=latest",
		"recovery_min_apply_delay=0", "wal_retrieve_retry_interval=50ms", "wal_receiver_status_interval=10s", "wal_receiver_create_temp_slot=off",
		// Only the guard ends recovery, and no command of the user's can hold that up, or a shutdown.
		"recovery_target=", "recovery_target_lsn=", "recovery_target_name=", "recovery_target_time=", "recovery_target_xid=",
		"recovery_end_command=", "archive_cleanup_command=",
		// No standby is connected to the primary's server, so none could tell it anything.
		"hot_standby_feedback=off",
		// The guard reads the log to learn that a commit has stopped waiting for it.
		"log_destination=stderr", "logging_collector=off", "log_min_messages=warning", "log_error_verbosity=verbose",
		// It reads the processes' titles to tell a wait for a lock, or a long recovery, from a hang.
		"update_process_title=on",
	}
	if version == 15 {
		fixed = append(fixed, "promote_trigger_file=")
	}
	if version == 15 || version == 16 {
		fixed = append(fixed, "db_user_namespace=off")
	}
	if version >= 17 {
		// These would wait for a primary's or a standby's slots, and the guard has none to show.
		fixed = append(fixed, "sync_replication_slots=off", "synchronized_standby_slots=")
	}
	return fixed
}

// CheckSetting refuses an operator's setting that is not one name=value.
func CheckSetting(setting string) error {
	if !settingForm.MatchString(setting) {
		return fmt.Errorf("%q is not a setting: write name=value, such as shared_buffers=1GB", setting)
	}
	return nil
}

// configure writes the server's files.
func (d *Dir) configure(data string, settings []string) error {
	d.succession.trusting.Store(d.succession.inherited.Load())
	_, _, err := d.ShareRules(data)
	if _, missing := d.Lstat(filepath.Join(data, MainFile)); err == nil && errors.Is(missing, fs.ErrNotExist) {
		err = d.Put(filepath.Join(data, MainFile), []byte(blankMain))
	}
	// The server would log that this is missing each time that a session of the guard's read the settings.
	if _, missing := d.Lstat(filepath.Join(data, CarriedFile)); err == nil && errors.Is(missing, fs.ErrNotExist) {
		_ = d.Carry(data, nil) // a full disk must not keep the server from starting
	}
	return errors.Join(err, d.WriteSettings(data, settings), d.ResetOverrides(data), d.dropTargets(data))
}

// WriteSettings writes the server's configuration file. The data directory's postgresql.conf
// overrides the defaults, and the operator's settings override that.
func (d *Dir) WriteSettings(data string, settings []string) error {
	text := "# Written at every start. Use the fleet file instead of editing it.\n" + lines(slices.Concat(
		[]string{"client_connection_check_interval=1s"},
		// A server that was not shut down would otherwise sync each of its files in turn before it replays.
		[]string{"recovery_init_sync_method=syncfs"},
		[]string{d.include(data, MainFile), d.include(data, CarriedFile)},
		// These segments are files in the data directory, so they can't outlast a replica whose server was killed and never starts again.
		[]string{"dynamic_shared_memory_type=mmap"},
		settings,
		[]string{"primary_conninfo=" + Conninfo, "default_transaction_read_only=off"},
	))
	return d.PutIfChanged(configFile, text)
}

// include is the setting that has the server read one of data's files, if it is there.
func (d *Dir) include(data, name string) string {
	return "include_if_exists=" + d.Arg(data) + "/" + name
}

// lines gives settings, each name=value, as a configuration file has them.
func lines(settings []string) string {
	quote := strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace
	var text strings.Builder
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		fmt.Fprintf(&text, "%s = '%s'\n", name, quote(value))
	}
	return text.String()
}

// Carry puts settings into a data directory, where copies of it will have them too.
func (d *Dir) Carry(data string, settings []string) error {
	return d.Put(filepath.Join(data, CarriedFile), []byte(lines(settings)))
}

// Carried returns the value that Carry gave a setting, or nothing.
func (d *Dir) Carried(data, name string) (value string) {
	text, _ := d.ReadFile(filepath.Join(data, CarriedFile)) // only an adopted cluster has any
	for line := range strings.Lines(string(text)) {
		if quoted, found := strings.CutPrefix(line, name+" = '"); found {
			value = strings.NewReplacer(`''`, `'`, `\\`, `\`).Replace(strings.TrimSuffix(quoted, "'\n"))
		}
	}
	return value
}

// Disown takes out of a stopped server's data what only its guard had use for.
// As root, it gives the data to the user postgres.
func (d *Dir) Disown(data string) error {
	errs := []error{d.allowTablespaces(data)}
	for _, name := range []string{"postmaster.pid", optionsFile, hbaFile, hba.TakenFile, hba.InheritedFile, hba.OwnerFile, CarriedFile, CopiesFile, ProvenFile, SlotsDir + "/" + CatalogSlot} {
		errs = append(errs, d.RemoveAll(filepath.Join(data, name)))
	}
	if main, _ := d.ReadFile(filepath.Join(data, MainFile)); string(main) == blankMain { // any other stays
		errs = append(errs, d.RemoveAll(filepath.Join(data, MainFile)))
	}
	if d.switched {
		uid, gid, err := serverUser()
		if errs = append(errs, err); err == nil {
			errs = append(errs, d.chownTree(data, uid, gid))
		}
	}
	return errors.Join(errs...)
}

// ShareRules has the server's pg_hba_file_rules show the operator's rules, and
// returns their text. They come after rules that every connection matches, so the
// server parses them and never applies them. If the operator's file can't be read,
// unread says why, and the rules that were last shared stay.
func (d *Dir) ShareRules(data string) (text string, unread, err error) {
	d.sharing.Lock()
	defer d.sharing.Unlock()
	rules, unread := d.ReadFile(filepath.Join(data, RulesFile))
	if text = string(rules); unread != nil {
		shared, lost := d.ReadFile(filepath.Join(data, hbaFile)) // with none, no client is let in
		_, text, _ = strings.Cut(string(shared), localRules)
		unread = fmt.Errorf("%s must be a plain file, and its last rules stay: %w", RulesFile, unread)
		// A primary that loses both files must not take that for an edit, which would shut every replica.
		if last := d.sharedRules.Load(); lost != nil && last != nil {
			text = *last
		}
	}
	d.sharedRules.Store(&text)
	if hba.Passwordless(text) != "" {
		d.passwordless.Store(true)
	}
	local := d.LocalRules(text)
	if d.succession.trusting.Load() {
		local = strings.Replace(local, guardRule, trustedGuardRule, 1)
	}
	return text, unread, d.PutIfChanged(filepath.Join(data, hbaFile), local+text)
}

// PutIfChanged is Put, unless the file has that content already.
func (d *Dir) PutIfChanged(name, content string) error {
	if old, err := d.ReadFile(name); err == nil && string(old) == content {
		return nil
	}
	return d.Put(name, []byte(content))
}

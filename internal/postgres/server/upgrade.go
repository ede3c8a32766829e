package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

const (
	// checksumsUsualSince is the first version whose initdb must be told to leave checksums out.
	checksumsUsualSince = 18
	// statisticsKeptSince is the first version whose pg_upgrade carries most of the planner's statistics over.
	statisticsKeptSince = 18
	// upgradeJobs is how many databases pg_upgrade works on at once.
	upgradeJobs = 4
	// unhindered keeps the defaults of the operator's roles and databases from pg_upgrade's sessions.
	unhindered = "-c default_transaction_read_only=off -c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0" +
		" -c idle_in_transaction_session_timeout=0 -c array_nulls=on -c role=none"
)

// inert returns the settings under which a server of a version changes nothing by itself, and speaks to nobody.
func inert(version int) []string {
	settings := []string{
		"hot_standby=off", "max_slot_wal_keep_size=-1", "primary_conninfo=", "synchronous_standby_names=", "max_worker_processes=0", "max_logical_replication_workers=0",
		"wal_keep_size=0", "wal_recycle=off", "wal_retrieve_retry_interval=20ms",
	}
	if version >= loginTriggersSince {
		settings = append(settings, "event_triggers=off", "summarize_wal=off", "transaction_timeout=0")
	}
	return settings
}

// RunInert runs a server that takes no clients and never vacuums, until it ends. The error has its last words. The caller syncs the data.
func (l *Launcher) RunInert(ctx context.Context, data string, settings []string, line func(string)) error {
	// With nothing to replay, it soon stops writing its files.
	pinned := slices.Concat(inert(l.Version(data)), aside, []string{"bgwriter_lru_maxpages=0", "checkpoint_completion_target=0"})
	if isBackup, _ := l.Exists(filepath.Join(data, labelFile)); isBackup { // the server says what can't be read
		pinned = append(pinned, anyLimits...)
	}
	// Only pg_upgrade's flag also stops the vacuums against wraparound.
	return l.runWith(ctx, data, syscall.SIGQUIT, settings, append(l.arguments(data, pinned), "-b"), line)
}

// TrySettings fails if the programs that made some stopped data would not start on it with the operator's settings.
// Only one call may be under way.
func (l *Launcher) TrySettings(ctx context.Context, data string, settings []string) error {
	const config = "trial.conf"
	programs, err := l.ProgramsOf(ctx, l.Version(data))
	if err != nil {
		return err
	}
	text := lines(slices.Concat([]string{l.include(data, MainFile), l.include(data, CarriedFile)}, settings))
	if err := errors.Join(l.Put(config, []byte(text)), l.RemoveAll(filepath.Join(data, "postmaster.pid"))); err != nil {
		return err
	}
	// To work this value out, the program checks the settings against each other, and loads their libraries.
	args := append([]string{"-C", "shared_memory_size"}, l.arguments(data, []string{"config_file=" + l.Arg(config)})...)
	return errors.Join(run(l.enclose(l.commandIn(ctx, programs, "postgres", args...), false)), l.Remove(config))
}

// InitLike makes an empty cluster of some version, which pg_upgrade will take for the like of the old one. It has the same first
// superuser, checksums and size of segments. pg_upgrade itself gives each database its old encoding and locale.
func (l *Launcher) InitLike(ctx context.Context, old, data string, version int, superuser string) error {
	field, err := l.controlFields(ctx, old)
	if err != nil {
		return err
	}
	programs, err := l.ProgramsOf(ctx, version)
	if err := errors.Join(err, l.MakeData(data)); err != nil {
		return err
	}
	control, err := l.ReadControl(ctx, old)
	if err != nil {
		return err
	}
	args := []string{
		"--pgdata", l.Arg(data), "--username", superuser, "--auth", "reject", "--encoding", "UTF8", "--locale", "C", "--no-sync",
		fmt.Sprint("--wal-segsize=", int(control.SegmentSize>>20)),
	}
	if field["Data page checksum version"] != "0" {
		args = append(args, "--data-checksums")
	} else if version >= checksumsUsualSince {
		args = append(args, "--no-data-checksums")
	}
	return run(l.commandIn(ctx, programs, "initdb", args...))
}

// minder runs pg_upgrade in a directory where it may write its scripts. Its servers leave their parent, so they would outlive a replica
// that is killed and never starts again. The minder hears of that death, and ends them, after a moment in which one may finish starting.
const minder = `old=$1 olddata=$2 new=$3 newdata=$4; shift 4; cd ` + SocketDir + ` || exit
trap 'trap "" TERM; kill -TERM 0; sleep 1; "$old/pg_ctl" stop -W -m immediate -D "$olddata"; "$new/pg_ctl" stop -W -m immediate -D "$newdata"; exit 1' TERM
"$new/pg_upgrade" --old-bindir "$old" --old-datadir "$olddata" --new-datadir "$newdata" "$@" &
wait $!`

// Upgrade has pg_upgrade fill a cluster from InitLike with an old one that has been shut down, which it uses up. The two then share the
// files of their tables. Both servers get the operator's settings, so one that the new version rejects fails it. The caller syncs the data.
func (l *Launcher) Upgrade(ctx context.Context, old, data string, settings []string, superuser string) error {
	oldOptions, err1 := l.upgradeOptions(old, "old.conf", settings, anyLimits)
	newOptions, err2 := l.upgradeOptions(data, "new.conf", settings, nil)
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	marked, err := openMarked(l.Root)
	if err != nil {
		return err
	}
	cmd := l.commandIn(ctx, "/bin", "sh", "-c", minder, "sh", l.suit(ctx, old), filepath.Join(inherited, old), l.suit(ctx, data), filepath.Join(inherited, data),
		"--link", "--no-sync", fmt.Sprint("--jobs=", upgradeJobs), "--username", superuser, "--socketdir", SocketDir,
		"--old-port=5432", "--new-port=5432", "--old-options", oldOptions, "--new-options", newOptions)
	cmd.ExtraFiles, cmd.SysProcAttr.Pdeathsig = []*os.File{marked}, syscall.SIGTERM
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) } // the sweep ends its servers
	cmd.Env = append(cmd.Env, "PGOPTIONS="+unhindered)
	said, err := capture(&cmd.Stdout, func() error { return run(l.enclose(cmd, true)) })
	if why := l.upgradeComplaint(data, said); err != nil && why != "" {
		err = fmt.Errorf("pg_upgrade: %s", why)
	}
	return errors.Join(err, marked.Close(), l.sweep())
}

// upgradeOptions writes the files of a server that pg_upgrade starts, and returns its options. Those pass through two shells,
// and must be too short to have all of Fixed.
func (l *Launcher) upgradeOptions(data, config string, settings, more []string) (string, error) {
	if err := l.configure(data, settings); err != nil {
		return "", err
	}
	// Nobody knows the first superuser's password, and only the server's own user can reach the socket.
	rules, err := l.ReadFile(filepath.Join(data, hbaFile))
	err = errors.Join(err, l.Put(filepath.Join(data, hbaFile), append([]byte("local all all trust\n"), rules...)), l.Rename(configFile, config))
	own := []string{"config_file=" + l.Arg(config), "log_destination=stderr", "logging_collector=off"}
	pinned := options(places(l.Dir, data), aside, inert(l.Version(data)), more, own)
	return strings.ReplaceAll(strings.Join(pinned, " "), l.Name(), inherited), err
}

var (
	// upgradeStep ends the line of a step that pg_upgrade has finished.
	upgradeStep = regexp.MustCompile(`(?s)^.*\sok\n`)
	// upgradeCause matches the lines of its logs that say what went wrong.
	upgradeCause = regexp.MustCompile(`(?:FATAL|ERROR|error): .*|from TOC entry .*|(?:unrecognized configuration|invalid value for) parameter.*`)
)

// upgradeComplaint returns pg_upgrade's last words, with the findings that it leaves in files, which are about to be deleted.
func (l *Launcher) upgradeComplaint(data string, said []byte) string {
	const longest = 600
	parts := [][]byte{upgradeStep.ReplaceAll(said, nil)}
	_ = fs.WalkDir(l.FS(), filepath.Join(data, "pg_upgrade_output.d"), func(name string, _ fs.DirEntry, _ error) error {
		switch content, _ := l.ReadFile(name); filepath.Ext(name) { // it may have failed before it wrote any
		case ".txt":
			parts = append(parts, content)
		case ".log":
			parts = append(parts, bytes.Join(upgradeCause.FindAll(content, 3), []byte(" ")))
		}
		return nil
	})
	var words []string
	for _, part := range parts {
		words = append(words, strings.Fields(string(part[:min(len(part), longest)]))...)
	}
	return strings.ReplaceAll(strings.Join(words, " "), inherited+"/", "")
}

// Analyze has the running primary of data gather the statistics that pg_upgrade does not carry over. It calls step for each statement.
func (l *Launcher) Analyze(ctx context.Context, data string, step func()) error {
	tool := Tool{Program: filepath.Join(l.suit(ctx, data), "vacuumdb"), Env: l.GuardEnv(data)}
	tool.Args = []string{"--all", "--analyze-only", "--echo", "--host", SocketDir, "--port=5432", "--username", GuardRole}
	if l.Version(data) >= statisticsKeptSince {
		tool.Args = append(tool.Args, "--missing-stats-only")
	}
	var last string
	tool.Line = func(line string) { last = line; step() }
	if err := l.RunTool(ctx, tool); err != nil {
		return fmt.Errorf("%s (%w)", last, err)
	}
	return nil
}

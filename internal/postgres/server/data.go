package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"cellmend/internal/engine/kind"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/wal"
)

// parallelSyncs lets a thousand small files share the file system's commits.
const parallelSyncs = 32

// Init makes a new cluster in data, with no sync. The password is its Superuser's.
func (l *Launcher) Init(ctx context.Context, data, password string, guard Secret) error {
	return l.InitIn(ctx, data, "", password, guard)
}

// LocaleColumn is SQL for the name of the cluster's locale. The default one goes by the name of its character classes.
const LocaleColumn = `(select case when datcollate = 'C' and datctype = '` + kind.UnicodeLocale + `' then datctype else datcollate end
	from pg_database where datname = 'template1')`

// InitIn is Init, in a locale other than the default unless that is empty. The default sorts by code, which is alike on
// every machine, and knows the case and the class of all of Unicode's letters.
func (l *Launcher) InitIn(ctx context.Context, data, locale, password string, guard Secret) error {
	const secret = "run/password"
	version, err := l.ProgramsVersion(ctx)
	if err == nil {
		err = CheckVersion(version)
	}
	if err != nil {
		dir, _ := l.programs.current()
		return fmt.Errorf("the programs in %s: %w", dir, err)
	}
	if err := errors.Join(l.MakeData(data), l.Put(secret, []byte(password))); err != nil {
		return err
	}
	err = l.Run(ctx, nil, "initdb", "--pgdata", l.Arg(data), "--username", Superuser, "--pwfile", l.Arg(secret),
		"--auth", "scram-sha-256", "--encoding", "UTF8", "--locale", cmp.Or(locale, kind.PlainLocale), "--lc-ctype", cmp.Or(locale, kind.UnicodeLocale),
		"--data-checksums", "--no-sync")
	if err == nil {
		err = errors.Join(l.Prepare(ctx, data, guard.RoleStatements(false)), l.Put(filepath.Join(data, RulesFile), []byte(hba.Default)))
	}
	return errors.Join(err, l.Remove(secret))
}

// Prepare runs statements, one to a line, on a new cluster that has no server yet, with no sync.
func (l *Launcher) Prepare(ctx context.Context, data, statements string) error {
	alone := l.commandIn(ctx, l.suit(ctx, data), "postgres", "--single", "-F", "-D", l.Arg(data), "-c", "exit_on_error=on", UsualDatabase)
	alone.Stdin = strings.NewReader(statements + "\n")
	return run(alone)
}

// Control is what a data directory's control file says.
type Control struct {
	System      uint64
	SegmentSize wal.SegmentSize
	// Checkpoint is the start of the latest checkpoint's record.
	Checkpoint wal.LSN
	Timeline   uint32
	// Clean says that the server was shut down, and Checkpoint needs no earlier WAL.
	Clean bool
	// Primary says that the server has left recovery, and not been shut down since.
	Primary bool
	// Stopped says that the server was shut down, as a primary or as a standby.
	Stopped bool
}

// ReadControl reads the control file of data.
func (l *Launcher) ReadControl(ctx context.Context, data string) (Control, error) {
	field, err := l.controlFields(ctx, data)
	if err == nil {
		err = checkLayout(field)
	}
	if err != nil {
		return Control{}, err
	}
	system, err1 := strconv.ParseUint(field["Database system identifier"], 10, 64)
	size, err2 := strconv.ParseUint(field["Bytes per WAL segment"], 10, 32)
	timeline, err3 := strconv.ParseUint(field["Latest checkpoint's TimeLineID"], 10, 32)
	checkpoint, err4 := wal.ParseLSN(field["Latest checkpoint location"])
	stopped := strings.HasPrefix(field["Database cluster state"], "shut down")
	return Control{
		System: system, SegmentSize: wal.SegmentSize(size), Checkpoint: checkpoint, Timeline: uint32(timeline),
		Primary: field["Database cluster state"] == "in production",
		Stopped: stopped, Clean: stopped && field["Latest checkpoint's REDO location"] == field["Latest checkpoint location"],
	}, errors.Join(err1, err2, err3, err4)
}

func checkLayout(field map[string]string) error {
	if field["WAL block size"] != strconv.Itoa(wal.PageSize) || field["Maximum data alignment"] != "8" {
		return errors.New("only a 64-bit build of PostgreSQL with 8 KiB WAL blocks is supported, of the version that made the data")
	}
	return nil
}

// controlReading is what pg_controldata said of a control file.
type controlReading struct {
	file   []byte
	fields map[string]string
}

// controlFields runs pg_controldata, unless the file is as it was the last time. The caller must not change the result.
func (l *Launcher) controlFields(ctx context.Context, data string) (map[string]string, error) {
	programs := l.suit(ctx, data)
	read := func() []byte {
		content, _ := l.ReadFile(filepath.Join(data, "global/pg_control")) // the program says what is wrong
		return content
	}
	before := read()
	if last := l.control.Load(); last != nil && bytes.Equal(last.file, before) {
		return last.fields, nil
	}
	cmd := l.commandIn(ctx, programs, "pg_controldata", l.Arg(data))
	out, err := capture(&cmd.Stdout, func() error { return run(cmd) })
	found := fields(string(out))
	if err == nil && checkLayout(found) == nil && len(before) > 0 && bytes.Equal(before, read()) {
		l.control.Store(&controlReading{before, found})
	}
	return found, err
}

// BackupStart returns where replay of a backup begins, given its backup_label.
func BackupStart(label []byte) (wal.LSN, error) {
	return wal.ParseLSN(fields(string(label))["START WAL LOCATION"])
}

func fields(text string) map[string]string {
	found := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(line, ":")
		found[name] = strings.TrimSpace(value)
	}
	return found
}

// Sync puts a file, or a directory's names, on disk.
func (d *Dir) Sync(name string) error {
	file, err := d.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// SyncTree puts a whole directory on disk.
func (d *Dir) SyncTree(dir string) error {
	var group errgroup.Group
	group.SetLimit(parallelSyncs)
	err := fs.WalkDir(d.FS(), dir, func(path string, _ fs.DirEntry, err error) error {
		if err == nil {
			group.Go(func() error {
				defer d.treeSyncs.Add(1)
				return d.Sync(path)
			})
		}
		return err
	})
	return errors.Join(err, group.Wait())
}

// TreeSyncs counts the files that SyncTree has done.
func (d *Dir) TreeSyncs() uint64 { return d.treeSyncs.Load() }

// Survey returns about how many bytes a data directory holds, less its WAL, and the first few of its
// strays: links, and other users' files that not everyone may read and write. Files come and go meanwhile.
func (d *Dir) Survey(data string) (total uint64, strays []string) {
	const maxStrays, everyone = 5, 0o006
	var owner uint32
	root := d.Path(data)
	_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if entry == nil || entry.Name() == "pg_wal" && entry.IsDir() {
			return fs.SkipDir
		}
		info, gone := entry.Info()
		if errors.Join(err, gone) != nil {
			return nil //nolint:nilerr // the rest still counts
		}
		uid := info.Sys().(*syscall.Stat_t).Uid
		if total += uint64(info.Size()); path == root {
			owner = uid
		}
		passing := filepath.Ext(path) == draftSuffix || path == filepath.Join(root, promoteFile)
		foreign := uid != owner && info.Mode()&everyone != everyone && !passing
		if (foreign || info.Mode()&fs.ModeSymlink != 0) && len(strays) < maxStrays {
			strays = append(strays, strings.TrimPrefix(path, root+"/"))
		}
		return nil
	})
	return total, strays
}

// Replace puts one directory in the place of another, if there is one, in a
// single durable step, and then removes the old one.
func (d *Dir) Replace(from, to string) error {
	err := unix.Renameat2(unix.AT_FDCWD, d.Path(from), unix.AT_FDCWD, d.Path(to), unix.RENAME_EXCHANGE)
	if errors.Is(err, fs.ErrNotExist) {
		err = d.Rename(from, to)
	}
	if err == nil {
		err = d.Sync(filepath.Dir(to))
	}
	if err != nil {
		return err
	}
	return d.RemoveAll(from)
}

// Moved reports whether the home's path no longer leads to the directory that was opened.
func (d *Dir) Moved() bool {
	opened, err1 := d.dir.Stat()
	named, err2 := os.Stat(d.Name())
	return errors.Is(err2, fs.ErrNotExist) || err1 == nil && err2 == nil && !os.SameFile(opened, named)
}

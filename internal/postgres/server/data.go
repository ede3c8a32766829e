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

	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/wal"
)

// parallelSyncs lets a thousand small files share the file system's commits.
const parallelSyncs = 32

// Init makes a new cluster in data, with no sync. The password is its Superuser's.
func (h *Home) Init(ctx context.Context, data, password string, guard Secret) error {
	return h.InitIn(ctx, data, "", password, guard)
}

// InitIn is Init, in a locale other than C unless that is empty.
func (h *Home) InitIn(ctx context.Context, data, locale, password string, guard Secret) error {
	const secret = "run/password"
	version, err := h.ProgramsVersion(ctx)
	if err == nil {
		err = CheckVersion(version)
	}
	if err != nil {
		dir, _ := h.programs.current()
		return fmt.Errorf("the programs in %s: %w", dir, err)
	}
	if err := errors.Join(h.MakeData(data), h.Put(secret, []byte(password))); err != nil {
		return err
	}
	err = h.Run(ctx, nil, "initdb", "--pgdata", h.Arg(data), "--username", Superuser, "--pwfile", h.Arg(secret),
		"--auth", "scram-sha-256", "--encoding", "UTF8", "--locale", cmp.Or(locale, "C"), "--data-checksums", "--no-sync")
	if err == nil {
		alone := h.command(ctx, "postgres", "--single", "-F", "-D", h.Arg(data), "-c", "exit_on_error=on", UsualDatabase)
		alone.Stdin = strings.NewReader(guard.RoleStatements(false) + "\n")
		err = errors.Join(run(alone), h.Put(filepath.Join(data, RulesFile), []byte(hba.Default)))
	}
	return errors.Join(err, h.Remove(secret))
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
func (h *Home) ReadControl(ctx context.Context, data string) (Control, error) {
	field, err := h.controlFields(ctx, data)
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

func (h *Home) controlFields(ctx context.Context, data string) (map[string]string, error) {
	h.suit(ctx, data)
	var out bytes.Buffer
	err := h.Run(ctx, &out, "pg_controldata", h.Arg(data))
	return fields(out.String()), err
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
func (h *Home) Sync(name string) error {
	file, err := h.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// SyncTree puts a whole directory on disk.
func (h *Home) SyncTree(dir string) error {
	var group errgroup.Group
	group.SetLimit(parallelSyncs)
	err := fs.WalkDir(h.FS(), dir, func(path string, _ fs.DirEntry, err error) error {
		if err == nil {
			group.Go(func() error { return h.Sync(path) })
		}
		return err
	})
	return errors.Join(err, group.Wait())
}

// Survey returns about how many bytes a data directory holds, less its WAL, and the first few of its
// strays: links, and other users' files that not everyone may read and write. Files come and go meanwhile.
func (h *Home) Survey(data string) (total uint64, strays []string) {
	const maxStrays, everyone = 5, 0o006
	var owner uint32
	root := h.Path(data)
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
func (h *Home) Replace(from, to string) error {
	err := unix.Renameat2(unix.AT_FDCWD, h.Path(from), unix.AT_FDCWD, h.Path(to), unix.RENAME_EXCHANGE)
	if errors.Is(err, fs.ErrNotExist) {
		err = h.Rename(from, to)
	}
	if err == nil {
		err = h.Sync(filepath.Dir(to))
	}
	if err != nil {
		return err
	}
	return h.RemoveAll(from)
}

// Moved reports whether the home's path no longer leads to the directory that was opened.
func (h *Home) Moved() bool {
	opened, err1 := h.dir.Stat()
	named, err2 := os.Stat(h.Name())
	return errors.Is(err2, fs.ErrNotExist) || err1 == nil && err2 == nil && !os.SameFile(opened, named)
}

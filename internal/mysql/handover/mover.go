package handover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"cellmend/internal/disk"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/settings"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// Mover has the server that is run on the data, and any settings that it needs for that.
type Mover struct {
	Program  server.Program
	Settings []string
	// Progress is told of each step.
	Progress io.Writer
}

var errSeveralFormats = errors.New("XA transactions whose XIDs have several formats are prepared, and a plain server may roll some back as it starts: " +
	"commit or roll back those that XA RECOVER lists on the shard, and try again")

// move is one making of a data directory.
type move struct {
	// fill makes the directory. Change works on it through a server, which is then shut down cleanly.
	fill   func(data string) error
	change func(*server.Process) error
	// env is added to that server's environment.
	env []string
}

// errCrashed is a start that ended by a fatal signal, for which mysqld has the status crashStatus.
var errCrashed = errors.New("the server crashed as it started on the copy")

const crashStatus, crashTries = 2, 5

// make leaves the result at a path that must not exist yet.
// MySQL 9.6 at times crashes as it recovers prepared transactions. It may have rolled some back by then, so each try takes a new copy.
func (m Mover) make(ctx context.Context, path string, how move) (err error) {
	for range crashTries {
		if err = m.try(ctx, path, how); !errors.Is(err, errCrashed) {
			break
		}
		fmt.Fprintln(m.Progress, err)
	}
	return err
}

func (m Mover) try(ctx context.Context, path string, how move) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s exists already: name a directory that does not", path), err)
	}
	stage, err := os.MkdirTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(stage)
	data := filepath.Join(stage, home.Data)
	fmt.Fprintln(m.Progress, "copying the data")
	if err := how.fill(data); err != nil {
		return err
	}
	opts := server.StartOptions{Data: data, Run: filepath.Join(stage, home.Run), Settings: m.Settings, Env: how.env}
	if err := m.run(ctx, opts, how.change); err != nil {
		return err
	}
	// Each server that is made from the result must take a UUID of its own.
	// Its files have the umask's modes, and until now only the stage has kept other users from them.
	if err := errors.Join(os.Remove(filepath.Join(data, server.UUIDFile)), os.Chmod(data, 0o700), disk.SyncTree(data)); err != nil {
		return err
	}
	return rename(data, path)
}

// shardSettings returns those that a replica's server is started with, beyond what its data keeps.
func shardSettings(from home.Dir) ([]string, error) {
	turns := sched.NewReal()
	defer turns.Stop()
	return settings.Stored(home.Note{Sched: turns, Disk: disk.NewOS(turns), Path: from.Path(home.Declaration)})
}

// leaveShard makes a shard's data fit for a plain server, on which it is to mean the same.
func (m Mover) leaveShard(ctx context.Context, process *server.Process) error {
	o := options{}
	for _, setting := range thoseThatMatter(slices.Concat(process.Kept(), m.Settings)) {
		o.set(setting, byShard)
	}
	left, err := process.Persist(ctx, slices.Sorted(maps.Keys(o)))
	if err != nil {
		return err
	}
	for _, name := range left {
		fmt.Fprintf(m.Progress, "SET PERSIST can't store %s=%s, so give that to any server on the data, and to adopt\n", name, o[name].value)
	}
	return process.LeaveShard(ctx)
}

func rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return disk.SyncPath(filepath.Dir(to))
}

func (m Mover) run(ctx context.Context, opts server.StartOptions, change func(*server.Process) error) error {
	fmt.Fprintln(m.Progress, "starting a server on the copy")
	process, err := m.Program.Start(ctx, opts, timing.Default().Engine().Start(), func() {})
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == crashStatus {
		return fmt.Errorf("%w: %w", errCrashed, err)
	} else if err != nil {
		return fmt.Errorf("a server does not start on the data, so give any setting that it needs with --set: %w", err)
	}
	defer process.Close()
	defer process.Kill()
	if err := errors.Join(process.Damage(), process.Unfollow(ctx)); err != nil {
		return err
	}
	if err := change(process); err != nil {
		return err
	}
	fmt.Fprintln(m.Progress, "shutting it down")
	return process.ShutDown(ctx)
}

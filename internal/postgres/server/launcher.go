package server

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"cellmend/internal/cpu"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"

	"golang.org/x/sys/unix"
)

// Launcher runs PostgreSQL's programs in a Dir, the server among them.
type Launcher struct {
	*Dir
	Hooks
	programs programs
	control  atomic.Pointer[controlReading]
	// required is the most that RequireLimits has been given, or nil.
	required atomic.Pointer[wal.Limits]
	// connector is told of each server that starts, and has the password for the programs that log in.
	connector *Connector
	// walls is nil unless Confine has succeeded.
	walls *walls
	// alarms has each that still reads a server's log.
	alarms sync.Map
}

// Hooks are how a server depends on its guard. All are set before the first Start.
type Hooks struct {
	// QueueForArchive puts a file in the archiver's queue, in the server's stead. ClearArchiving decides when archive_command may run.
	QueueForArchive func(ctx context.Context, file string) error
	ClearArchiving  ArchiveClearance
	// Keeper is a command line that calls Keep, or nil if this process is sure to outlive such commands.
	Keeper []string
	// AllowsPolls says whether a statement may get changes from a logical slot. If it is nil, none may.
	AllowsPolls func(context.Context) bool
	// PermitInitFork says whether an unlogged relation may be made. If it is nil, none may.
	PermitInitFork InitForkPermit
	// PasswordFile is libpq's, for the connections that the server itself opens. If it is empty, that is .pgpass in its user's home.
	PasswordFile string
	// DiskStalled is as in child.Server, and may be nil.
	DiskStalled func() bool
}

func (l *Launcher) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	dir, _ := l.programs.current()
	return l.commandIn(ctx, dir, program, args...)
}

func (d *Dir) commandIn(ctx context.Context, dir, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(dir, program), args...)
	cmd.Dir = "/"
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "LC_ALL=C"}
	cmd.ExtraFiles = []*os.File{d.dir}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if d.switched {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(d.uid), Gid: uint32(d.gid)}
	}
	if d.nests {
		cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{ContainerID: d.uid, Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{ContainerID: d.gid, Size: 1}}
	}
	return cmd
}

// Run runs one of PostgreSQL's programs to its end. The error holds what it said.
func (l *Launcher) Run(ctx context.Context, stdout io.Writer, program string, args ...string) error {
	cmd := l.client(ctx, program, args...)
	if stdout == nil {
		return run(cmd)
	}
	said, err := capture(&cmd.Stdout, func() error { return run(cmd) })
	_, unwritten := stdout.Write(said)
	return cmp.Or(err, unwritten)
}

// capture returns what a program writes to one of its streams while run runs it. The stream is a file in memory. A child
// of the program may keep a pipe open, and a time limit on reading one would fail a sound run whenever this process is paused.
func capture(stream *io.Writer, run func() error) ([]byte, error) {
	fd, err := unix.MemfdCreate("output", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "output")
	defer file.Close()
	*stream = file
	err = run()
	said, unread := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	return said, cmp.Or(err, unread)
}

// client is a command that may log in as the guard.
func (l *Launcher) client(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := l.command(ctx, program, args...)
	cmd.Env = append(cmd.Env, "PGPASSWORD="+l.connector.password())
	return cmd
}

func run(cmd *exec.Cmd) error { return runThen(cmd, func() {}) }

// runThen calls started once the program has started, if it does.
func runThen(cmd *exec.Cmd, started func()) error {
	// The kernel sends Pdeathsig when the parent thread ends, not the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	sched.BePunctual()
	stderr, err := capture(&cmd.Stderr, func() error {
		if err := cmd.Start(); err != nil {
			return err
		}
		cpu.FallBack(cmd.Process.Pid)
		started()
		return cmd.Wait()
	})
	if err != nil {
		var log lastWords
		if _, _ = log.Write(stderr); log.err() != nil {
			return log.err()
		}
		return fmt.Errorf("%s: %w: %s", filepath.Base(cmd.Args[0]), err, bytes.TrimSpace(strayToken.ReplaceAll(stderr, nil)))
	}
	return nil
}

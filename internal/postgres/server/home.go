// Package server runs PostgreSQL's own programs, unmodified, as an ordinary user.
//
// A server listens only on a Unix socket in its home, and no program outlives
// the process that started it.
package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"cellmend/internal/child"
)

const (
	// Superuser is the administrator's role in a new cluster.
	Superuser = "postgres"
	// inherited is the home as a child sees it. Through it a socket's name stays
	// within the kernel's 107 bytes, and another user needs no access to the
	// directories above.
	inherited = "/proc/self/fd/3"
	// draftSuffix marks a file that is about to take another's place.
	draftSuffix = ".draft"
)

// Home is the directory that holds one server's sockets, configuration and data.
// Names given to its methods are relative to it.
type Home struct {
	*os.Root
	// QueueForArchive puts a file in the archiver's queue, in the server's stead. ClearArchiving decides when archive_command may run.
	// Keeper is a command line that calls Keep, or nil if this process is sure to outlive such commands. All are set before the first Start.
	QueueForArchive func(ctx context.Context, file string) error
	ClearArchiving  ArchiveClearance
	Keeper          []string
	// AllowsPolls says whether a statement may get changes from a logical slot. If it is nil, none may.
	AllowsPolls func(context.Context) bool
	// PermitInitFork is set before the first Start too. If it is nil, no unlogged relation can be made.
	PermitInitFork InitForkPermit
	// PasswordFile is libpq's, for the connections that the server itself opens. If it is empty, that is .pgpass in its user's home.
	PasswordFile string
	// DiskStalled is as in child.Server, and may be nil.
	DiskStalled func() bool

	programs programs
	// port is where the replica's database port listens, once it does.
	port   atomic.Pointer[net.TCPAddr]
	secret atomic.Pointer[Secret]
	dir    *os.File
	door   child.Door
	// running is the latest server to be started. loginAbandoned says that a Login to it was given up.
	running        atomic.Pointer[Process]
	loginAbandoned atomic.Bool
	// sharedRules is the text that ShareRules last gave.
	sharedRules atomic.Pointer[string]
	// As root, programs run as uid. Where a user namespace maps no such user,
	// they run in a nested one that calls this user uid.
	uid, gid        int
	switched, nests bool
	// visiting says that root has opened the home of a replica that runs as uid.
	visiting bool
}

// OpenHome makes or opens a home, and ends any server that was left running there.
// If binDir is empty, it runs whichever installed programs are of its data's version.
func OpenHome(dir, binDir string) (*Home, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(dir, "run"), 0o700); err != nil {
		return nil, err
	}
	h := &Home{programs: programs{named: binDir != "", dir: binDir}, door: child.NewDoor()}
	if h.Root, err = os.OpenRoot(dir); err != nil {
		return nil, err
	}
	if h.dir, err = os.Open(dir); err != nil {
		return nil, errors.Join(err, h.Root.Close())
	}
	if err := errors.Join(h.chooseUser(), h.sweep()); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

func (h *Home) chooseUser() error {
	if os.Geteuid() != 0 {
		return nil
	}
	// A replica's own directory holds its data directory, which holds the home.
	replicaData := filepath.Dir(h.Name())
	var replica unix.Stat_t
	err := unix.Stat(filepath.Dir(replicaData), &replica)
	if err == nil && replica.Uid != 0 {
		h.uid, h.gid, h.switched, h.visiting = int(replica.Uid), int(replica.Gid), true, true
		return errors.Join(os.Lchown(replicaData, h.uid, h.gid), h.Lchown(".", h.uid, h.gid), h.Lchown("run", h.uid, h.gid))
	}
	if h.uid, h.gid, err = serverUser(); err != nil {
		return err
	}
	err = h.Lchown("run", h.uid, h.gid)
	if h.nests = errors.Is(err, syscall.EINVAL); h.nests {
		return nil
	}
	h.switched = true
	return errors.Join(err, h.Lchown(".", 0, h.gid), h.Chmod(".", 0o750))
}

func serverUser() (uid, gid int, err error) {
	account, err := user.Lookup("postgres")
	if err != nil {
		if account, err = user.Lookup("nobody"); err != nil {
			return 0, 0, fmt.Errorf("PostgreSQL does not run as root, and there is no user postgres: %w", err)
		}
	}
	uid, _ = strconv.Atoi(account.Uid) // decimal on Unix
	gid, _ = strconv.Atoi(account.Gid)
	return uid, gid, nil
}

// Close releases the directory.
func (h *Home) Close() error { return errors.Join(h.dir.Close(), h.Root.Close()) }

// Path returns a name as this process reaches it.
func (h *Home) Path(name string) string { return filepath.Join(h.Name(), name) }

// Arg returns a name as PostgreSQL's programs reach it.
func (h *Home) Arg(name string) string {
	if h.switched {
		return filepath.Join(inherited, name)
	}
	return h.Path(name)
}

// Give hands a file or a tree to the server's user.
func (h *Home) Give(name string) error {
	if !h.switched {
		return nil
	}
	return h.chownTree(name, h.uid, h.gid)
}

func (h *Home) chownTree(name string, uid, gid int) error {
	return fs.WalkDir(h.FS(), name, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return h.Lchown(path, uid, gid)
	})
}

// MakeDir makes a directory, in place of any other, that the server's user may
// pass through but not change.
func (h *Home) MakeDir(name string) error {
	if err := h.RemoveAll(name); err != nil {
		return err
	}
	err := errors.Join(h.Mkdir(name, 0o755), h.Chmod(name, 0o755))
	if err == nil && h.visiting {
		return h.Give(name)
	}
	return err
}

// MakeData makes an empty directory, in place of any other, for the server's user.
func (h *Home) MakeData(name string) error {
	if err := h.RemoveAll(name); err != nil {
		return err
	}
	return errors.Join(h.Mkdir(name, 0o700), h.Give(name))
}

// Put durably replaces a file that the server reads.
func (h *Home) Put(name string, content []byte) error {
	// Base backups and rewinds pass over a name with this prefix. They would fail on a draft that is not yet the server's.
	draft := filepath.Join(filepath.Dir(name), "pgsql_tmp."+filepath.Base(name)+draftSuffix)
	if err := h.WriteFile(draft, content, 0o600); err != nil {
		return err
	}
	if err := errors.Join(h.Give(draft), h.Sync(draft)); err != nil {
		return err
	}
	return errors.Join(h.Rename(draft, name), h.Sync(filepath.Dir(name)))
}

func (h *Home) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	dir, _ := h.programs.current()
	return h.commandIn(ctx, dir, program, args...)
}

func (h *Home) commandIn(ctx context.Context, dir, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(dir, program), args...)
	cmd.Dir = "/"
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "LC_ALL=C"}
	cmd.ExtraFiles = []*os.File{h.dir}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if h.switched {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(h.uid), Gid: uint32(h.gid)}
	}
	if h.nests {
		cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{ContainerID: h.uid, Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{ContainerID: h.gid, Size: 1}}
	}
	return cmd
}

// Run runs one of PostgreSQL's programs to its end. The error holds what it said.
func (h *Home) Run(ctx context.Context, stdout io.Writer, program string, args ...string) error {
	cmd := h.client(ctx, program, args...)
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
func (h *Home) client(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := h.command(ctx, program, args...)
	cmd.Env = append(cmd.Env, "PGPASSWORD="+h.password())
	return cmd
}

func run(cmd *exec.Cmd) error { return runThen(cmd, func() {}) }

// runThen calls started once the program has started, if it does.
func runThen(cmd *exec.Cmd, started func()) error {
	// The kernel sends Pdeathsig when the parent thread ends, not the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	stderr, err := capture(&cmd.Stderr, func() error {
		if err := cmd.Start(); err != nil {
			return err
		}
		started()
		return cmd.Wait()
	})
	if err != nil {
		var log lastWords
		if _, _ = log.Write(stderr); log.err() != nil {
			return log.err()
		}
		return fmt.Errorf("%s: %w: %s", filepath.Base(cmd.Path), err, bytes.TrimSpace(stderr))
	}
	return nil
}

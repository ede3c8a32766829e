package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"cellmend/internal/child"

	"golang.org/x/sys/unix"
)

// Dir is the directory that holds one server's sockets, configuration and data. Names given to its methods are relative to it.
// It reads and writes files, and runs no program.
type Dir struct {
	*os.Root
	// Lull is told of all that happens to the server and its files, and paces the guard's routine checks.
	Lull child.Lull

	dir       *os.File
	treeSyncs atomic.Uint64
	lateSyncs atomic.Uint64
	// sharedRules is the text that ShareRules last gave.
	sharedRules atomic.Pointer[string]
	// sharing is held by ShareRules.
	sharing    sync.Mutex
	succession succession
	// passwordless is what MayAskNoPassword returns.
	passwordless atomic.Bool
	// As root, programs run as uid. Where a user namespace maps no such user,
	// they run in a nested one that calls this user uid.
	uid, gid        int
	switched, nests bool
	// visiting says that root has opened the home of a replica that runs as uid.
	visiting bool
	// exposed says that other replicas' servers may be able to connect to its sockets, as under Landlock.
	exposed bool
}

func openDir(path string) (*Dir, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(path, "run"), 0o700); err != nil {
		return nil, err
	}
	d := new(Dir)
	if d.Root, err = os.OpenRoot(path); err != nil {
		return nil, err
	}
	if d.dir, err = openMarked(d.Root); err != nil {
		return nil, errors.Join(err, d.Root.Close())
	}
	if err := errors.Join(d.chooseUser(), d.sweep()); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Dir) chooseUser() error {
	if os.Geteuid() != 0 {
		return nil
	}
	// A replica's own directory holds its data directory, which holds the home.
	replicaData := filepath.Dir(d.Name())
	var replica unix.Stat_t
	err := unix.Stat(filepath.Dir(replicaData), &replica)
	if err == nil && replica.Uid != 0 {
		d.uid, d.gid, d.switched, d.visiting = int(replica.Uid), int(replica.Gid), true, true
		return errors.Join(os.Lchown(replicaData, d.uid, d.gid), d.Lchown(".", d.uid, d.gid), d.Lchown("run", d.uid, d.gid))
	}
	if d.uid, d.gid, err = serverUser(); err != nil {
		return err
	}
	err = d.Lchown("run", d.uid, d.gid)
	if d.nests = errors.Is(err, syscall.EINVAL); d.nests {
		return nil
	}
	d.switched = true
	return errors.Join(err, d.Lchown(".", 0, d.gid), d.Chmod(".", 0o750))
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
func (d *Dir) Close() error { return errors.Join(d.dir.Close(), d.Root.Close()) }

// Path returns a name as this process reaches it.
func (d *Dir) Path(name string) string { return filepath.Join(d.Name(), name) }

// Arg returns a name as PostgreSQL's programs reach it.
func (d *Dir) Arg(name string) string {
	if d.switched {
		return filepath.Join(inherited, name)
	}
	return d.Path(name)
}

// Give hands a file or a tree to the server's user.
func (d *Dir) Give(name string) error {
	if !d.switched {
		return nil
	}
	return d.chownTree(name, d.uid, d.gid)
}

func (d *Dir) chownTree(name string, uid, gid int) error {
	return fs.WalkDir(d.FS(), name, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return d.Lchown(path, uid, gid)
	})
}

// MakeDir makes a directory, in place of any other, that the server's user may
// pass through but not change.
func (d *Dir) MakeDir(name string) error {
	if err := d.RemoveAll(name); err != nil {
		return err
	}
	err := errors.Join(d.Mkdir(name, 0o755), d.Chmod(name, 0o755))
	if err == nil && d.visiting {
		return d.Give(name)
	}
	return err
}

// MakeData makes an empty directory, in place of any other, for the server's user.
func (d *Dir) MakeData(name string) error {
	if err := d.RemoveAll(name); err != nil {
		return err
	}
	return errors.Join(d.Mkdir(name, 0o700), d.Give(name))
}

// Put durably replaces a file that the server reads.
func (d *Dir) Put(name string, content []byte) error {
	// Base backups and rewinds pass over a name with this prefix. They would fail on a draft that is not yet the server's.
	draft := filepath.Join(filepath.Dir(name), "pgsql_tmp."+filepath.Base(name)+draftSuffix)
	if err := d.WriteFile(draft, content, 0o600); err != nil {
		return err
	}
	if err := errors.Join(d.Give(draft), d.Sync(draft)); err != nil {
		return err
	}
	return errors.Join(d.Rename(draft, name), d.Sync(filepath.Dir(name)))
}

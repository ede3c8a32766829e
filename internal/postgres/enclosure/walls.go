package enclosure

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Walls say what a program is not to see. Their paths are absolute, and one that does not exist is passed over.
type Walls struct {
	// Hidden directories look empty and are read-only, and hidden files are /dev/null.
	Hidden []string
	// Shown are files and directories that stay as they are, though they may be within hidden ones.
	// A superuser can plant links, so none is followed: a link stays a link, and a path that leads through one is passed over.
	Shown []string
	// Copied directories have copies of their files, which the program's user owns. Root's own would seem to be nobody's.
	Copied []string
	// ByLandlock has the kernel refuse what is hidden, in place of namespaces that cover it.
	ByLandlock bool
}

// Join returns the walls of both.
func (w Walls) Join(more Walls) Walls {
	w.Hidden, w.Shown, w.Copied = slices.Concat(w.Hidden, more.Hidden), slices.Concat(w.Shown, more.Shown), slices.Concat(w.Copied, more.Copied)
	return w
}

// maxShown bounds the entries that HideIn shows, since each takes a mount.
const maxShown = 256

// HideIn hides some of a directory's entries. It covers the whole directory and shows the rest, so that an entry which is made
// or replaced later is hidden too. A cover is read-only, so a directory that every program uses is not covered. The path must be Resolved.
func (w *Walls) HideIn(dir string, entries []os.DirEntry, secret func(os.DirEntry) bool) {
	if slices.Contains([]string{"/", "/etc", "/run", "/tmp", "/var/tmp", sharedMemory}, dir) {
		w.HideEach(dir, entries, secret)
		return
	}
	w.Hidden = append(w.Hidden, dir)
	// The cover does not hide what a link leads to.
	w.HideEach(dir, entries, func(entry os.DirEntry) bool { return entry.Type() == os.ModeSymlink && secret(entry) })
	shown := slices.DeleteFunc(slices.Clone(entries), secret)
	for _, entry := range shown[:min(len(shown), maxShown)] {
		w.Shown = append(w.Shown, filepath.Join(dir, entry.Name()))
	}
}

// HideEach is HideIn for a directory that must stay writable.
func (w *Walls) HideEach(dir string, entries []os.DirEntry, secret func(os.DirEntry) bool) {
	for _, entry := range entries {
		if secret(entry) {
			w.Hidden = append(w.Hidden, filepath.Join(dir, entry.Name()))
		}
	}
}

// Resolved returns a path with no link in it, or the path itself if it does not exist.
func Resolved(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	return path
}

// Planner works out a replica's walls, which change as shards come and go.
type Planner struct {
	// Local looks only at the machine's own disks.
	Local func() Walls
	// Shared looks at folders that may be network mounts, and so may hang.
	Shared func() Walls
	// Optional lets a server run with no walls, on a machine that can't build any.
	Optional bool
	// NoLandlock is for a guard that shares its process. Its sockets could not tell its own server from a neighbour's, which Landlock lets connect.
	NoLandlock bool
}

// Home is the directory that a command has as its descriptor 3. It is always shown.
type Home struct {
	Path string
	// Locked says that the command and its children are to hold a shared lock on it.
	Locked bool
}

// order is what the command's process is to do first. It travels in orderVariable.
type order struct {
	Walls
	Home        Home
	Program     string
	DeathSignal syscall.Signal
	// KeepsSetID says that set-user-ID programs must go on working, which Landlock would prevent.
	KeepsSetID bool
	// Changed is set in an order to rebuild a running program's walls. It lists the paths that the program is to see anew.
	Changed []string
	// Dropped are the paths that the program's old walls show, and these do not.
	Dropped []string
}

const (
	orderVariable = "CELLMEND_CONFINE"
	self          = "/proc/self/exe"
	// sharedMemory is where PostgreSQL keeps the rows of parallel queries, in files that any server of the same user could open.
	sharedMemory = "/dev/shm"
)

// Enclose confines a command that is ready to start.
func (w Walls) Enclose(cmd *exec.Cmd, home Home) {
	attr := cmd.SysProcAttr
	o := order{Walls: w, Home: home, Program: cmd.Path, DeathSignal: attr.Pdeathsig}
	// Under root the command runs as another user, who may be unable to reach the home by its path.
	// CAP_DAC_READ_SEARCH would be enough, but root in a container usually lacks it. The command itself gets neither.
	switched := attr.Credential != nil
	if switched {
		attr.AmbientCaps = []uintptr{unix.CAP_DAC_OVERRIDE}
	}
	if !w.ByLandlock {
		same := func(id int) []syscall.SysProcIDMap {
			return []syscall.SysProcIDMap{{ContainerID: id, HostID: id, Size: 1}}
		}
		attr.Cloneflags, attr.AmbientCaps = attr.Cloneflags|unix.CLONE_NEWUSER|unix.CLONE_NEWNS, append(attr.AmbientCaps, unix.CAP_SYS_ADMIN)
		if switched {
			// Every owner stays as it is, so nothing needs a copy.
			attr.UidMappings, attr.GidMappings, attr.GidMappingsEnableSetgroups = everyID("uid_map"), everyID("gid_map"), true
			o.Copied, o.KeepsSetID = nil, true
		} else if attr.UidMappings == nil {
			attr.UidMappings, attr.GidMappings = same(os.Geteuid()), same(os.Getegid())
		}
	}
	cmd.Path, cmd.Env = self, append(cmd.Env, o.variable())
}

func (o order) variable() string {
	encoded, _ := json.Marshal(o) // of plain fields
	return orderVariable + "=" + string(encoded)
}

// everyID maps each user or group of this process's namespace to itself.
func everyID(file string) (all []syscall.SysProcIDMap) {
	text, _ := os.ReadFile("/proc/self/" + file) // with no mapping the command fails to start
	for line := range strings.Lines(string(text)) {
		var first, outside, size int
		if _, err := fmt.Sscan(line, &first, &outside, &size); err == nil {
			all = append(all, syscall.SysProcIDMap{ContainerID: first, HostID: first, Size: size})
		}
	}
	return all
}

package enclosure

import (
	"encoding/json"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// Walls say what a program is not to see. Their paths are absolute, and one that does not exist is passed over.
type Walls struct {
	// Hidden directories look empty and are read-only, and hidden files are /dev/null.
	Hidden []string
	// Shown are files and directories that stay as they are, though they may be within hidden ones.
	Shown []string
}

// Home is the directory that a command has as its descriptor 3. It is always shown.
type Home struct {
	Path string
	// Locked says that the command and its children are to hold a shared lock on it.
	Locked bool
}

// order is what Enter is to do. It travels in orderVariable.
type order struct {
	Walls
	Home        Home
	Program     string
	DeathSignal syscall.Signal
}

const orderVariable = "CELLMEND_CONFINE"

// Enclose confines a command that is ready to start.
func (w Walls) Enclose(cmd *exec.Cmd, home Home) {
	attr := cmd.SysProcAttr
	same := func(id int) syscall.SysProcIDMap { return syscall.SysProcIDMap{ContainerID: id, HostID: id, Size: 1} }
	if attr.Cloneflags |= unix.CLONE_NEWUSER; attr.UidMappings == nil {
		attr.UidMappings, attr.GidMappings = []syscall.SysProcIDMap{same(os.Geteuid())}, []syscall.SysProcIDMap{same(os.Getegid())}
	}
	if other := attr.Credential; other != nil {
		// The files' modes keep that user out.
		attr.UidMappings, attr.GidMappingsEnableSetgroups = append(attr.UidMappings, same(int(other.Uid))), true
		if int(other.Gid) != os.Getegid() {
			attr.GidMappings = append(attr.GidMappings, same(int(other.Gid)))
		}
		return
	}
	encoded, _ := json.Marshal(order{w, home, cmd.Path, attr.Pdeathsig}) // of plain fields
	attr.Cloneflags, attr.AmbientCaps = attr.Cloneflags|unix.CLONE_NEWNS, []uintptr{unix.CAP_SYS_ADMIN}
	cmd.Path, cmd.Env = "/proc/self/exe", append(cmd.Env, orderVariable+"="+string(encoded))
}

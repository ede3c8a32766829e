package enclosure

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Walls say what a program is not to see. Their paths are absolute, and one that does not exist is passed over.
type Walls struct {
	// Hidden directories look empty and are read-only, and hidden files are /dev/null.
	Hidden []string
	// Shown are files and directories that stay as they are, though they may be within hidden ones.
	Shown []string
	// Copied directories have copies of their files, which the program's user owns. Root's own would seem to be nobody's.
	Copied []string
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
	if attr.Credential != nil {
		// It runs as another user, whom the files' modes keep out. Owners and set-user-ID programs stay as they are.
		attr.UidMappings, attr.GidMappings, attr.GidMappingsEnableSetgroups = everyID("uid_map"), everyID("gid_map"), true
		return
	}
	encoded, _ := json.Marshal(order{w, home, cmd.Path, attr.Pdeathsig}) // of plain fields
	attr.Cloneflags, attr.AmbientCaps = attr.Cloneflags|unix.CLONE_NEWNS, []uintptr{unix.CAP_SYS_ADMIN}
	cmd.Path, cmd.Env = "/proc/self/exe", append(cmd.Env, orderVariable+"="+string(encoded))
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

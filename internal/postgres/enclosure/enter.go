package enclosure

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// init returns at once, unless this process was started for an enclosed command. It then becomes that command, or exits.
// Waiting for main would have most of the program's packages set themselves up for nothing, which takes longer than the walls do.
func init() {
	if encoded, ordered := os.LookupEnv(orderVariable); ordered {
		fmt.Fprintf(os.Stderr, "%s can't be confined: %v\n", os.Args[0], become(encoded))
		os.Exit(1)
	}
}

func become(encoded string) error {
	runtime.LockOSThread() // capabilities and the signal belong to a thread
	var o order
	if err := errors.Join(json.Unmarshal([]byte(encoded), &o), os.Unsetenv(orderVariable)); err != nil {
		return err
	}
	if err := o.carryOut(); err != nil {
		return err
	}
	if o.Changed != nil {
		os.Exit(0)
	}
	err := errors.Join(o.Home.reopen(), unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0),
		unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(o.DeathSignal), 0, 0, 0))
	if err != nil {
		return err
	}
	return syscall.Exec(o.Program, os.Args, os.Environ())
}

func (o order) carryOut() error {
	switch {
	case o.Changed != nil:
		return o.graft()
	case o.ByLandlock:
		return o.restrict()
	}
	if err := errors.Join(o.build(), ownSharedMemory()); err != nil || o.KeepsSetID {
		return err
	}
	return keepSignalsIn()
}

// reopen replaces the inherited descriptor, whose ".." leads to the directories as they are outside.
func (h Home) reopen() error {
	const inherited = 3
	fd, err := unix.Open(h.Path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil && h.Locked {
		err = unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", h.Path, err)
	}
	return unix.Dup3(fd, inherited, 0)
}

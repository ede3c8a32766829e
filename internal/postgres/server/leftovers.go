package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/child"
	"cellmend/internal/sched"
)

const (
	sweepTimeout = 30 * time.Second
	// dyingPatience is how long processes get to end before they are searched for. They have usually been killed already.
	dyingPatience = 20 * time.Millisecond
	// unmarkedPidFile is left by a server that version 0.3 started, whose processes have no lock.
	unmarkedPidFile = "run/pid"
	// What a stopped server left running is looked for every vacancyPoll, for vacancyPatience.
	vacancyPoll, vacancyPatience = 20 * time.Millisecond, time.Second
)

// openMarked opens a home with a shared lock, which lasts until the last process that has inherited the descriptor ends.
// So one call shows whether any is left, where a search takes a call for each process of the machine.
func openMarked(home *os.Root) (*os.File, error) {
	dir, err := home.Open(".")
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(dir.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("locking %s: %w", home.Name(), err), dir.Close())
	}
	return dir, nil
}

// deserted reports whether no process is left of any server, or of anyone who opened the home before.
func (d *Dir) deserted() bool {
	if _, err := d.Lstat(unmarkedPidFile); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(d.dir.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type == unix.F_UNLCK
}

// sweep kills every server process of this home, but no command that one of them ran. It then frees the memory that they shared.
func (d *Dir) sweep() error {
	for began := time.Now(); !d.deserted(); time.Sleep(time.Millisecond) {
		if time.Since(began) < dyingPatience {
			continue
		}
		if err := d.killOccupants(); err != nil {
			return err
		}
		_ = d.Remove(unmarkedPidFile) // it only causes another search
		break
	}
	d.freeSegments()
	d.freeInterlock()
	return nil
}

func (d *Dir) killOccupants() error {
	home, err := d.dir.Stat()
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(sweepTimeout); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		pids, err := d.occupants()
		if err != nil {
			return err
		}
		if pids = slices.DeleteFunc(pids, isCommand); len(pids) == 0 {
			return nil
		}
		for _, pid := range pids {
			child.Signal(pid, os.Kill, func() bool { return occupies(pid, home) }) // the next pass checks
		}
	}
	return fmt.Errorf("a server process of %s did not end when it was killed", d.Name())
}

// Vacant reports whether all that a stopped server ran has ended, and gives it a moment to.
// Until then no file may be rewritten in place: an archive_command may have yet to read it.
func (d *Dir) Vacant(ctx context.Context) bool {
	for deadline := time.Now().Add(vacancyPatience); ; {
		if pids, err := d.occupants(); err == nil && len(pids) == 0 {
			return true
		}
		if time.Now().After(deadline) || !sched.Rest(ctx, vacancyPoll) {
			return false
		}
	}
}

// occupants lists the processes that this home's programs have become or started. Each may be
// in a session of its own and outlive the postmaster, but all inherit the home's descriptor.
func (d *Dir) occupants() ([]int, error) {
	home, err := d.dir.Stat()
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir("/proc")
	var pids []int
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err == nil && pid != os.Getpid() && occupies(pid, home) {
			pids = append(pids, pid)
		}
	}
	return pids, err
}

func occupies(pid int, home fs.FileInfo) bool {
	held, err := os.Stat(fmt.Sprintf("/proc/%d/fd/3", pid))
	return err == nil && os.SameFile(held, home)
}

func isCommand(pid int) bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
	return string(name) != "postgres\n"
}

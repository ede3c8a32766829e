package server

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"os/user"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// AsServer calls use with the rights over files that the server has.
// A network mount may give root none, and what root makes there the server could not read.
func (d *Dir) AsServer(use func() error) error {
	if !d.switched {
		return use()
	}
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread() // it is never unlocked, so the thread and its rights end with the goroutine
		if err := errors.Join(unix.Setgroups(nil), unix.Setfsgid(d.gid), unix.Setfsuid(d.uid)); err != nil {
			result <- err
			return
		}
		result <- use()
	}()
	return <-result
}

// UserHome returns the home directory of the server's user, or nothing if that has no account.
func (d *Dir) UserHome() string {
	account, err := user.LookupId(strconv.Itoa(cmp.Or(d.uid, os.Geteuid())))
	if err != nil {
		return ""
	}
	return account.HomeDir
}

// Exists reports whether there is a file of that name.
func (d *Dir) Exists(name string) (bool, error) {
	_, err := d.Stat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

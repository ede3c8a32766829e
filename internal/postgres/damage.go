package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"cellmend/api"
	"cellmend/internal/postgres/wal"
)

// damageFile marks data on which a sync has failed. A restart would otherwise trust
// the kernel's cache, which still shows the bytes that never reached the disk.
const damageFile = "damaged"

var errMarkedDamaged = errors.New("a sync failed on this data")

// lostWrites reports whether err includes a failed sync. The kernel then takes the
// pages for written, so a second sync succeeds and means nothing. Outside the log,
// a file that found no room is written again from its start.
func lostWrites(err error) bool {
	noRoom := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
	switch e := err.(type) { //nolint:errorlint // it walks the whole tree, where errors.As stops at the first match
	case *fs.PathError:
		return e.Op == "sync" && !noRoom
	case *os.SyscallError:
		return e.Syscall == "fdatasync" && !noRoom
	case interface{ Unwrap() []error }:
		return slices.ContainsFunc(e.Unwrap(), lostWrites)
	case interface{ Unwrap() error }:
		return lostWrites(e.Unwrap())
	}
	return errors.Is(err, wal.ErrUnsynced)
}

// checkSync takes the replica for damaged if err includes a failed sync, and
// returns err. The caller does not have the turn.
func (e *Engine) checkSync(err error) error {
	if !lostWrites(err) {
		return err
	}
	var known bool
	e.get(func() { known, e.disk = e.disk == api.Disk_DISK_DAMAGED, api.Disk_DISK_DAMAGED })
	if !known {
		// The mark needs no sync: it lasts as long as the cache that it warns of.
		unmarked := e.home.WriteFile(current+"/"+damageFile, fmt.Appendln(nil, err), 0o600)
		e.opts.Log.Error("a sync failed, so the data is damaged", "error", errors.Join(err, unmarked))
		e.announce(func() {})
	}
	return err
}

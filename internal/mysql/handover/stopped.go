package handover

import (
	"errors"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"cellmend/internal/mysql/redo"
)

var errNotShutDown = errors.New("its server is running or has crashed, and without the binlog it would lose commits: shut it down cleanly first")

// checkShutDown fails unless the last server on a plain data directory has ended cleanly.
func checkShutDown(data string) error {
	// A server deletes its temporary tablespaces as it shuts down, but it may keep them elsewhere.
	if exists(data, "ibtmp1") || exists(data, "#innodb_temp", "temp_1.ibt") || isLocked(data, "mysql.ibd") || isLocked(data, "ibdata1") {
		return errNotShutDown
	}
	log, err := redo.Open(data)
	if err != nil {
		return err
	}
	defer log.Close()
	var unfinished bool
	_, err = log.Scan(log.Checkpoint, math.MaxUint64, func(r redo.Record) { unfinished = unfinished || r.At >= log.Checkpoint })
	if unfinished {
		return errNotShutDown
	}
	return err
}

// isLocked finds the lock that InnoDB keeps on each of its open files.
func isLocked(data, name string) bool {
	file, err := os.Open(filepath.Join(data, name))
	if err != nil {
		return false
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	return unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}

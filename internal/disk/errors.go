package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
)

// ErrSyncFailed marks a sync that the kernel tried and failed. It forgets what it could
// not write, so a second sync may succeed and make nothing durable.
var ErrSyncFailed = errors.New("a sync failed")

// IsDamage reports whether an error shows that a file which should be there is lost or
// spoiled. Any other error, such as too many open files, may pass, and says nothing of the data.
func IsDamage(err error) bool {
	return isAny(err, ErrCorrupt, ErrSyncFailed, fs.ErrNotExist, syscall.EIO, syscall.EUCLEAN, syscall.EBADMSG, syscall.EISDIR, syscall.ENOTDIR)
}

// IsFull reports whether an error is that of a full disk or a used-up quota.
func IsFull(err error) bool { return isAny(err, syscall.ENOSPC, syscall.EDQUOT) }

// IsShortage reports whether the process or the machine was short of files or memory.
func IsShortage(err error) bool {
	return isAny(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN)
}

func isAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// fileSyncError marks the failure of a file's sync as damage, unless it was for want of space
// or memory. After those the caller may write the same bytes afresh, but never only sync again.
func fileSyncError(err error) error {
	if err == nil || IsFull(err) || isAny(err, syscall.ENOMEM, fs.ErrClosed) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrSyncFailed, err)
}

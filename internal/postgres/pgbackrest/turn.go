package pgbackrest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

const turnPoll = 250 * time.Millisecond

// Turn waits until fewer than so many of a host's replicas hold a turn in a file, and takes one until the result is called.
// A turn is a lock on one byte of the file, so it needs no agent or store, and ends with its holder.
func Turn(ctx context.Context, file string, atOnce int, progress *Progress) (release func(), err error) {
	locks, err := os.OpenFile(file, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for progress.Begin("waiting for its turn on the host"); ; progress.Reach(0) {
		for place := range int64(atOnce) {
			err := unix.FcntlFlock(locks.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: place, Len: 1})
			if err == nil {
				return func() { _ = locks.Close() }, nil // nothing was written
			}
			if !errors.Is(err, unix.EAGAIN) {
				return nil, errors.Join(fmt.Errorf("locking %s: %w", file, err), locks.Close())
			}
		}
		if !sched.Rest(ctx, turnPoll) {
			return nil, errors.Join(context.Cause(ctx), locks.Close())
		}
	}
}

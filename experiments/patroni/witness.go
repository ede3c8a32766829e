package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

const witnessEvery = 20 * time.Millisecond

// hiccups are the machine's own delays during a run, which no controller can hide.
type hiccups struct {
	// sync is the slowest write of a byte to the clusters' disk, and wake the latest end of a sleep.
	sync, wake time.Duration
}

func (h hiccups) String() string {
	return fmt.Sprintf("slowest sync %v, latest wake %v", h.sync.Round(time.Millisecond), h.wake.Round(time.Millisecond))
}

// witness times plain syncs and sleeps for as long as work takes.
func witness(ctx context.Context, dir string, work func() error) (h hiccups, err error) {
	file, err := os.CreateTemp(dir, "witness-")
	if err != nil {
		return h, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	var unwritten error
	watching.Go(func() {
		until(ctx, witnessEvery, func() bool {
			began := time.Now()
			_, err := file.WriteAt([]byte{0}, 0)
			unwritten = errors.Join(err, file.Sync())
			h.sync = max(h.sync, time.Since(began))
			return unwritten != nil
		})
	})
	watching.Go(func() {
		for ctx.Err() == nil {
			due := time.Now().Add(witnessEvery)
			time.Sleep(witnessEvery)
			h.wake = max(h.wake, time.Since(due))
		}
	})
	err = work()
	cancel()
	watching.Wait()
	return h, errors.Join(err, unwritten, file.Close())
}

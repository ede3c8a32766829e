package disktest

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// CutUnderLoad calls write again and again, and cuts the power while one of those calls is likely to be under way.
// It returns once write has failed or been stopped, with how many calls had succeeded before the cut.
func (d *Disk) CutUnderLoad(write func() error) (acknowledged int) {
	var done atomic.Int64
	var stopped atomic.Bool
	due, ended, enough := make(chan struct{}), make(chan error, 1), int64(5+rand.N(40))
	go func() {
		var err error
		for err == nil && !stopped.Load() {
			if err = write(); err == nil && done.Add(1) == enough {
				close(due)
			}
		}
		ended <- err
	}()
	select {
	case err := <-ended:
		d.t.Fatalf("a write failed before the cut: %v", err)
	case <-due:
	}
	time.Sleep(rand.N(time.Millisecond)) // This only varies the instant.
	acknowledged = int(done.Load())
	d.Cut()
	stopped.Store(true)
	<-ended
	return acknowledged
}

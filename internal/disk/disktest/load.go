package disktest

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// CutUnderLoad calls write again and again, and cuts the power while one of those calls is likely to be under way.
// It returns once write has failed, with how many calls succeeded.
func (d *Disk) CutUnderLoad(write func() error) (acknowledged int) {
	due, ended, enough := make(chan struct{}), make(chan error, 1), 5+rand.N(30)
	var cut atomic.Bool
	go func() {
		for {
			late := cut.Load()
			if err := write(); err != nil || late {
				ended <- err
				return
			}
			if acknowledged++; acknowledged == enough {
				close(due)
			}
		}
	}()
	select {
	case err := <-ended:
		d.t.Fatalf("a write failed before the cut: %v", err)
	case <-due:
	}
	time.Sleep(rand.N(time.Millisecond)) // This only varies the instant.
	d.Cut()
	if cut.Store(true); <-ended == nil {
		d.t.Fatal("a write was acknowledged with the power off")
	}
	return acknowledged
}

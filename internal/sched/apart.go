package sched

import (
	"context"
	"io"
	"runtime/pprof"
)

// Apart is the whole work of a goroutine that may outlast its replica, such as one that looks at a mount which hangs. A node would
// otherwise wait for it, and for those that it starts, before it lets the replica run again. It must not change the replica's data.
func Apart(run func()) {
	pprof.SetGoroutineLabels(context.Background())
	run()
}

// CloseApart closes what holds no data and no lock, but takes the kernel tens of milliseconds, as an inotify instance does.
// Neither the caller nor its replica's next run waits for that.
func CloseApart(watch io.Closer) {
	go Apart(func() { _ = watch.Close() })
}

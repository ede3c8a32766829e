package drill

import (
	"context"
	"errors"
	"os"
	"time"

	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
)

// stallProbeEvery is about how much of a stall's beginning the drill can miss.
const stallProbeEvery = 100 * time.Millisecond

// watchDisk tells of the times that the disk under a directory really stalls, until ctx ends. Like the steal, the drill measures that itself.
func watchDisk(ctx context.Context, dir string, tell func(*history.Steal)) {
	file, err := os.CreateTemp(dir, ".sync")
	if err != nil {
		return // which excuses nothing
	}
	defer file.Close()
	_ = os.Remove(file.Name()) // at worst a page is left behind
	watchSyncs(ctx, func() error {
		_, err := file.WriteAt([]byte{0}, 0)
		return errors.Join(err, file.Sync())
	}, tell)
}

// watchSyncs tells of a sync again for each harmless pause that it has lasted, so that one which never ends is known too.
func watchSyncs(ctx context.Context, sync func() error, tell func(*history.Steal)) {
	for sched.Rest(ctx, stallProbeEvery) {
		began, ended := time.Now(), make(chan struct{})
		go func() {
			_ = sync() // only its time matters
			close(ended)
		}()
		for waits := true; waits; {
			select {
			case <-ended:
				waits = false
			case <-ctx.Done():
				return
			case <-time.After(harmless):
				tell(&history.Steal{From: began.UnixNano(), Disk: true})
			}
		}
	}
}

package replica

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// A replica's program is put in huge pages once its start is over. The kernel may be busy with those pages, so it gets a few tries.
const hugePagesAfter, hugePagesTries = 3 * time.Second, 3

// useHugePages has the kernel keep this program's code and constants in huge pages, which all the replicas of a machine share.
//
// A replica wakes for a few microseconds of work, with nothing of its own left in the processor. Finding the hundreds of small
// pages that one write runs through took nearly a tenth of its time (journal/lean-loop.md). Only speed depends on it, and most older kernels refuse.
func useHugePages(ctx context.Context) {
	for range hugePagesTries {
		if !sched.Rest(ctx, hugePagesAfter/2) {
			return
		}
		// The kernel keeps every replica from the pages that it is joining, so it must not have to wait for the disk then.
		_ = adviseProgram(unix.MADV_WILLNEED)
		if !sched.Rest(ctx, hugePagesAfter/2) || !errors.Is(adviseProgram(unix.MADV_COLLAPSE), unix.EAGAIN) {
			return
		}
	}
}

// adviseProgram gives the kernel advice on the parts of this program's file that never change.
func adviseProgram(advice int) error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	program, unnamed := os.Executable()
	maps, err := self.ProcMaps()
	err = errors.Join(err, unnamed)
	for _, m := range maps {
		if unnamed == nil && m.Pathname == program && !m.Perms.Write {
			err = errors.Join(err, sched.Madvise(m.StartAddr, m.EndAddr-m.StartAddr, advice))
		}
	}
	return err
}

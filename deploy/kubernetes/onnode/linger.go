package onnode

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"cellmend/internal/sched"
)

// Linger keeps a gateway that is to stop serving, until its clients have left or ctx ends. Its Service sends it no new ones meanwhile.
// It first waits for every node to learn that. It counts every socket on those ports, so the pod must have a network of its own.
func Linger(ctx context.Context, proc procfs.FS, notice time.Duration, firstPort, lastPort uint64) error {
	const established = 1
	for pause := notice; sched.Rest(ctx, pause); pause = time.Second {
		four, err := proc.NetTCP()
		six, noSix := proc.NetTCP6()
		if !errors.Is(noSix, fs.ErrNotExist) {
			err = errors.Join(err, noSix)
		}
		clients := 0
		for _, socket := range slices.Concat(four, six) {
			if socket.St == established && firstPort <= socket.LocalPort && socket.LocalPort <= lastPort {
				clients++
			}
		}
		if clients == 0 || err != nil {
			return err
		}
	}
	return nil
}

package daemon

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"cellmend/internal/host"
	"cellmend/internal/node"
	"cellmend/internal/replica"
)

// pid returns the process that runs a replica, or 0. That is the holder of the lock in
// its directory, unless the lock was deleted: then only its seat or its command line gives it away.
func pid(layout host.Layout, id string) (int, error) {
	pid, err := replica.Pid(layout.Dir(id))
	if pid != 0 || err != nil || exists(filepath.Join(layout.Dir(id), "lock")) {
		return pid, err
	}
	if neverStarted := exists(layout.PlacementFile(id)) && !exists(layout.LaunchFile(id)); neverStarted {
		return 0, nil
	}
	if seat := node.ReadSeat(layout.WitnessPath(id)); seat.Taken && seat.Node.RunsAs(seat.PID) {
		return seat.PID, nil
	}
	processes, err := os.ReadDir("/proc")
	launch := []byte("\x00--launch\x00" + layout.LaunchFile(id) + "\x00")
	for _, entry := range processes {
		if pid, _ = strconv.Atoi(entry.Name()); pid == 0 {
			continue
		}
		// One that has just ended has no command line.
		if command, _ := os.ReadFile(filepath.Join("/proc", entry.Name(), "cmdline")); bytes.HasSuffix(command, launch) {
			return pid, nil
		}
	}
	return 0, err
}

// age is how long ago a process started, by a clock that is never set, or 0 if it can't be seen.
func age(pid int) time.Duration {
	const tick = time.Second / 100
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, err := process.Stat()
	if err != nil {
		return 0
	}
	return node.SinceBoot() - time.Duration(stat.Starttime)*tick
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

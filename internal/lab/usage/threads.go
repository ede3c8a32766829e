package usage

import (
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"cellmend/internal/lab/history"
)

// threadReader sums the kernel's accounts of threads by the kind of their process.
type threadReader struct {
	proc procfs.FS
	// last has each thread's totals at the last reading, by its ID.
	last map[int]history.Threads
}

// since returns what each kind has used since the last call. It misses the time of a thread that has ended meanwhile,
// which shows only in the machine's own total.
func (r *threadReader) since() map[string]history.Threads {
	kinds, now := map[string]history.Threads{}, map[int]history.Threads{}
	processes, _ := r.proc.AllProcs() // Watch has opened /proc, and any process may end during the reading
	for _, process := range processes {
		args, _ := process.CmdLine()
		threads, _ := r.proc.AllThreads(process.PID)
		kind := kindOf(args)
		used := kinds[kind]
		for _, thread := range threads {
			stat, err := thread.Schedstat()
			if err != nil {
				continue
			}
			total := history.Threads{
				Running: time.Duration(stat.RunningNanoseconds).Seconds(), Queued: time.Duration(stat.WaitingNanoseconds).Seconds(), Wakes: float64(stat.RunTimeslices),
			}
			now[thread.PID] = total
			// A total that has fallen is of a new thread with an old ID.
			if before := r.last[thread.PID]; before.Running <= total.Running {
				total.Add(before, -1)
			}
			used.Add(total, 1)
		}
		if used.Running > 0 {
			kinds[kind] = used
		}
	}
	r.last = now
	return kinds
}

// kindOf names a process by its command line. It repeats only the words of the project's and the servers' own programs,
// so a history tells nothing of what else runs on the machine.
func kindOf(args []string) string {
	if len(args) == 0 {
		return "kernel"
	}
	if title, isServer := strings.CutPrefix(args[0], "postgres: "); isServer {
		for _, role := range []string{"walreceiver", "walsender", "startup", "checkpointer", "background writer", "walwriter", "autovacuum", "archiver", "logical"} {
			if strings.Contains(title, role) {
				return "postgres " + role
			}
		}
		return "postgres backend"
	}
	switch program := filepath.Base(args[0]); {
	case program == "postgres" || program == "mysqld":
		return program
	case program != "simdb" && !strings.HasPrefix(program, "cellmend"):
		return "other"
	case len(args) > 1 && !strings.HasPrefix(args[1], "-"):
		return program + " " + args[1]
	default:
		return program
	}
}

package cpu

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Queue counts a process's waits for a processor, and their total time. A process that is stopped does not wait.
type Queue struct {
	Waits  int64
	Waited time.Duration
}

// OwnQueue returns the kernel's counts for this process. It reads one small file for each thread, and no disk.
func OwnQueue() Queue {
	ownThreads.mu.Lock()
	defer ownThreads.mu.Unlock()
	sum, whole := ownThreads.read()
	if !whole {
		ownThreads.reopen()
		sum, _ = ownThreads.read() // A thread that has come or gone meanwhile has had few waits.
	}
	return sum
}

// ownThreads lasts as long as the process. A guard reads its counts most often when its machine is busiest, and opening the files
// was most of the cost.
var ownThreads threadFiles

// threadFiles keeps the counts of this process's threads open.
type threadFiles struct {
	mu sync.Mutex
	// open has the descriptors of the first mostOpen threads, and others the directories of the rest.
	open   []int
	others []string
}

// mostOpen keeps a burst of threads from taking the descriptors that clients need.
const mostOpen = 16

// read also reports whether those were just the threads that the process has now.
func (f *threadFiles) read() (sum Queue, whole bool) {
	// A directory has a link from each of those in it, and two more.
	var tasks unix.Stat_t
	whole = unix.Stat("/proc/self/task", &tasks) == nil && int(tasks.Nlink) == len(f.open)+len(f.others)+2
	add := func(text []byte) {
		_, queue := parseSchedstat(text)
		sum.Waits, sum.Waited, whole = sum.Waits+queue.Waits, sum.Waited+queue.Waited, whole && len(text) > 0
	}
	space := make([]byte, headBytes)
	for _, file := range f.open {
		n, _ := unix.Pread(file, space, 0) // that of a thread which has ended gives nothing
		add(space[:max(n, 0)])
	}
	for _, thread := range f.others {
		add(beginning(thread+"/schedstat", space))
	}
	return sum, whole
}

func (f *threadFiles) reopen() {
	for _, file := range f.open {
		_ = unix.Close(file) // it was only read
	}
	f.open, f.others = nil, nil
	for _, id := range threads(os.Getpid()) {
		thread := threadDir(os.Getpid(), id)
		if len(f.open) < mostOpen {
			if file, err := unix.Open(thread+"/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
				f.open = append(f.open, file)
				continue
			}
		}
		f.others = append(f.others, thread)
	}
}

// MeanSince returns the mean of the waits since some earlier counts. It is zero if there were
// none, or if the counts have fallen, as they do when a thread ends.
func (q Queue) MeanSince(earlier Queue) time.Duration {
	if q.Waits <= earlier.Waits {
		return 0
	}
	return max(q.Waited-earlier.Waited, 0) / time.Duration(q.Waits-earlier.Waits)
}

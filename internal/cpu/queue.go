package cpu

import (
	"os"
	"time"
)

// Queue counts a process's waits for a processor, and their total time. A process that is stopped does not wait.
type Queue struct {
	Waits  int64
	Waited time.Duration
}

// OwnQueue returns the kernel's counts for this process. It reads one small file for each thread, and no disk.
func OwnQueue() (sum Queue) {
	for _, thread := range threads(os.Getpid()) {
		_, queue := schedstat(thread)
		sum.Waits, sum.Waited = sum.Waits+queue.Waits, sum.Waited+queue.Waited
	}
	return sum
}

// MeanSince returns the mean of the waits since some earlier counts. It is zero if there were
// none, or if the counts have fallen, as they do when a thread ends.
func (q Queue) MeanSince(earlier Queue) time.Duration {
	if q.Waits <= earlier.Waits {
		return 0
	}
	return max(q.Waited-earlier.Waited, 0) / time.Duration(q.Waits-earlier.Waits)
}

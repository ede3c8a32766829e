package node

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync"
	"time"
)

// labelKey is the profile label that has a replica's name. A goroutine inherits it from the one that started it.
const labelKey = "replica"

// remainsReported is how long something may outlast its run before the replica's log says what it is.
const remainsReported = time.Second

// awaitRemains returns once a run has no goroutine and no descriptor with a lock, however long that takes. Its replica counts as
// running meanwhile, so a host that wants it ended goes on to end the whole node.
func (n *node) awaitRemains(r *run) {
	began, reported := time.Now(), false
	for pause := time.Millisecond; ; pause = min(2*pause, 200*time.Millisecond) {
		left := n.census.goroutinesOf(r.name())
		if left == "" {
			if left = locksUnder(r.launch.Dir); left == "" {
				return
			}
			runtime.GC() // This closes a file that was dropped.
		}
		if !reported && time.Since(began) > remainsReported {
			reported = true
			r.logf("this is left of the replica, which has been told to end:\n%s", left)
		}
		time.Sleep(pause)
	}
}

// census lists the process's goroutines. Runs that end together share one listing.
type census struct {
	mu    sync.Mutex
	taken time.Time
	text  bytes.Buffer
}

// goroutinesOf returns the stacks of a replica's goroutines, from a listing that began after the call.
func (c *census) goroutinesOf(name string) (stacks string) {
	asked := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.taken.After(asked) {
		c.text, c.taken = bytes.Buffer{}, time.Now()
		_ = pprof.Lookup("goroutine").WriteTo(&c.text, 1) // A buffer takes all.
	}
	label := fmt.Appendf(nil, "%q:%q", labelKey, name)
	for stack := range bytes.SplitSeq(c.text.Bytes(), []byte("\n\n")) {
		if bytes.Contains(stack, label) {
			stacks += string(stack) + "\n"
		}
	}
	return stacks
}

// locksUnder names the files of a replica on which this process holds a lock, apart from the replica's own lock.
func locksUnder(dir string) (names string) {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return "" // The directory has gone, so no later run can meet its locks.
	}
	open, _ := os.ReadDir("/proc/self/fd") // Descriptors come and go meanwhile.
	for _, fd := range open {
		name, _ := os.Readlink("/proc/self/fd/" + fd.Name())
		if inside, under := strings.CutPrefix(name, dir+"/"); !under || inside == "lock" || strings.HasSuffix(name, " (deleted)") {
			continue
		}
		if info, _ := os.ReadFile("/proc/self/fdinfo/" + fd.Name()); bytes.Contains(info, []byte("\nlock:")) {
			names += "a lock on " + name + "\n"
		}
	}
	return names
}

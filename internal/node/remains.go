package node

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"strings"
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
		time.Sleep(pause) // The first lets the goroutines that have been told to end do so, since a count takes longer.
		var locks string
		if !n.census.has(r.name()) {
			if locks = locksUnder(r.launch.Dir); locks == "" {
				return
			}
			runtime.GC() // This closes a file that was dropped.
		}
		if !reported && time.Since(began) > remainsReported {
			reported = true
			r.logf("this is left of the replica, which has been told to end:\n%s%s", stacksOf(r.name()), locks)
		}
	}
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

package postgres

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// Nothing can hold a postmaster inside a fork, so this looks at which process the reads go through.
func TestTheGateReadsNoMemoryThroughAProcessThatForks(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t, "cluster_name=a: b")
	eventually(t, "the buffers are found", func() bool { reads, _ := a.engine.commits.ReadsMemory(); return reads })
	wanted := fmt.Sprintf("/proc/%s/mem", a.run("select pid from pg_stat_activity where backend_type = 'checkpointer'"))
	descriptors, err := filepath.Glob("/proc/self/fd/*")
	must(t, err)
	for _, descriptor := range descriptors {
		if open, _ := os.Readlink(descriptor); open == wanted { // it may have been closed
			return
		}
	}
	t.Errorf("%s is not open", wanted)
}

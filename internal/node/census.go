package node

import (
	"bytes"
	"fmt"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/google/pprof/profile"
)

// census finds the replicas that have a goroutine. Runs that end together share one count.
type census struct {
	mu    sync.Mutex
	taken time.Time
	// names is nil if the last count failed.
	names map[string]bool
}

// has reports whether a replica may have a goroutine, by a count that began after the call.
func (c *census) has(name string) bool {
	asked := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.taken.After(asked) {
		c.taken = time.Now()
		c.names = labelled()
	}
	return c.names == nil || c.names[name]
}

// labelled reads the binary form of the profile. The text takes several times as long to make, and each restart waits for it.
func labelled() map[string]bool {
	var packed bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&packed, 0) // A buffer takes all.
	goroutines, err := profile.ParseData(packed.Bytes())
	if err != nil {
		return nil
	}
	names := map[string]bool{}
	for _, sample := range goroutines.Sample {
		for _, name := range sample.Label[labelKey] {
			names[name] = true
		}
	}
	return names
}

// stacksOf returns the stacks of a replica's goroutines.
func stacksOf(name string) (stacks string) {
	var text bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&text, 1) // A buffer takes all.
	label := fmt.Appendf(nil, "%q:%q", labelKey, name)
	for stack := range bytes.SplitSeq(text.Bytes(), []byte("\n\n")) {
		if bytes.Contains(stack, label) {
			stacks += string(stack) + "\n"
		}
	}
	return stacks
}

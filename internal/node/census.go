package node

import (
	"bytes"
	"fmt"
	"runtime"
	"runtime/pprof"
	"sync"
	"time"
	"unsafe"
)

// mark is the runtime's handle on a set of profile labels, which a goroutine inherits from the one that started it.
type mark = unsafe.Pointer

// census finds the runs that have a goroutine. Runs that end together share one count.
type census struct {
	mu    sync.Mutex
	taken time.Time
	marks map[mark]bool
}

// has reports whether some goroutine has a mark, by a count that began after the call.
func (c *census) has(m mark) bool {
	asked := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.taken.After(asked) {
		c.taken = time.Now()
		c.marks = marked()
	}
	return c.marks[m]
}

// marked reads the runtime's own list. To encode a profile from it and parse that takes several times as long, and each restart waits for it.
func marked() map[mark]bool {
	for {
		room := runtime.NumGoroutine()*9/8 + 16
		labels := make([]mark, room)
		if count, whole := goroutineProfile(make([]stackRecord, room), labels); whole {
			marks := map[mark]bool{}
			for _, m := range labels[:count] {
				marks[m] = true
			}
			return marks
		}
	}
}

// stackRecord has the layout of the runtime's. This package's tests fail on a release of Go that changes it, or either function below.
type stackRecord struct{ _ []uintptr }

//go:linkname goroutineProfile runtime.pprof_goroutineProfileWithLabels
func goroutineProfile(stacks []stackRecord, labels []mark) (count int, whole bool)

// ownMark is the calling goroutine's.
//
//go:linkname ownMark runtime/pprof.runtime_getProfLabel
func ownMark() mark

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

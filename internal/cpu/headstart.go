package cpu

import (
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"
)

// A head start ends once the process has had headStart, not counting its waits for a processor, and after longestHeadStart in any case.
const headStart, longestHeadStart = time.Second, 30 * time.Second

// HeadStart lets a new child, which leads its own session, go first while it starts, and then makes it an
// ordinary one. It reports false, and does nothing, if this process has not gone first. Its goroutine ends with the head start.
func HeadStart(child *os.Process) bool {
	if niceness() >= 0 {
		return false
	}
	weighThreads(child.Pid, stepsToFirst())
	if own, grouped := sessionNiceness("self"); grouped {
		// If the kernel has no turn for this now, a later try could land after the head start's end.
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", child.Pid), []byte(strconv.Itoa(own+stepsToFirst())), 0)
	}
	go func() {
		for began := time.Now(); ; {
			time.Sleep(headStart)
			if child.Signal(syscall.Signal(0)) != nil {
				return // it has ended, and its number may be a stranger's
			}
			if age := time.Since(began); age >= longestHeadStart || Of(child.Pid).Had(age, Counts{}) >= headStart*9/10 {
				PutBehind(child.Pid)
				return
			}
		}
	}()
	return true
}

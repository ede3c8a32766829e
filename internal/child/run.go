package child

import (
	"errors"
	"os/exec"
	"runtime"
	"time"

	"cellmend/internal/cpu"
	"cellmend/internal/sched"
)

// Fault is why a server stays stopped until a repair starts it again, in the words that a replica's status gives. It is empty for none.
type Fault string

// The faults that any server can have.
const (
	Exited Fault = "server exited"
	Hung   Fault = "server hung"
)

// Start runs a server from a thread of its own, which ends with it: the kernel sends Pdeathsig when the parent thread ends, not the process.
// Prepare, if not nil, first runs on that thread, and may change it for good. Ended is called once in any case, with the reason.
func Start(cmd *exec.Cmd, prepare func() error, ended func(error)) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		sched.BePunctual()
		var err error
		if prepare != nil {
			err = prepare()
		}
		if err == nil {
			err = cmd.Start()
		}
		if err == nil {
			cpu.FallBack(cmd.Process.Pid)
		}
		if started <- err; err == nil {
			err = cmd.Wait()
		}
		ended(err)
	}()
	return <-started
}

// ProbeTimeout is how much of its own time a server gets to answer. It is on this machine, so that does not depend on the network.
const ProbeTimeout = 1250 * time.Millisecond

// Silences has the errors of the probes in a row that got no answer. Each accounts for the server's time.
type Silences []error

// Note takes the outcome of a probe.
func (s *Silences) Note(failure error, silent bool) {
	if *s = append(*s, failure); !silent {
		*s = nil
	}
}

// Hung returns those errors once there are two. One could be this process's own pause.
func (s *Silences) Hung() error {
	if len(*s) < 2 {
		return nil
	}
	return errors.Join(*s...)
}

package child

import "os"

// Signal sends a signal to a process that was listed by its id, if meant finds that the id still stands for it. It reports whether it did.
// The id may have passed to a stranger since the listing. So it takes a handle first, which means one process for good, and only then asks.
func Signal(pid int, signal os.Signal, meant func() bool) bool {
	process, err := os.FindProcess(pid)
	if err != nil {
		return false
	}
	defer func() { _ = process.Release() }() // that only closes a descriptor
	return meant() && process.Signal(signal) == nil
}

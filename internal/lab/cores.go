package lab

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// withoutCores calls start on a thread that may not use the last n of its processors. What start starts inherits that.
func withoutCores(n int, start func() error) error {
	if n == 0 {
		return start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err
	}
	var rest unix.CPUSet
	for core := 0; rest.Count() < max(all.Count()-n, 1); core++ {
		if all.IsSet(core) {
			rest.Set(core)
		}
	}
	if err := unix.SchedSetaffinity(0, &rest); err != nil {
		return err
	}
	defer func() { _ = unix.SchedSetaffinity(0, &all) }() // it had these a moment ago
	return start()
}

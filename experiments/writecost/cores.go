package main

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// cores says who runs where.
type cores struct {
	fleet   []int
	clients int
}

// mostCores is the size of the kernel's set of cores.
const mostCores = 1024

func divideCores() (cores, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return cores{}, err
	}
	var given []int
	for core := range mostCores {
		if set.IsSet(core) {
			given = append(given, core)
		}
	}
	last := len(given) - 1
	if last < 1 {
		return cores{}, errors.New("it needs two cores or more")
	}
	return cores{given[:last], given[last]}, nil
}

// moveTo confines every thread of this process to some cores.
func moveTo(cores ...int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, &set) // The thread may have ended.
	}
	return err
}

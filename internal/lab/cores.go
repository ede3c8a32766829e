package lab

import (
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

// withoutCores calls start on a thread that may not use the last n of its processors.
func withoutCores(n int, start func() error) error {
	if n == 0 {
		return start()
	}
	return onCores(func(all []int) ([]int, error) { return all[:max(len(all)-n, 1)], nil }, start)
}

// onCoresOf calls start on the processors of a part. If hosts have cores of their own, all the other parts share what is left.
func (s *supervisor) onCoresOf(p *part, start func() error) error {
	each, hosts := s.layout.Topology.CoresPerHost, s.roster.local(Host)
	if each == 0 || len(s.layout.Machines) > 1 {
		return start()
	}
	return onCores(func(all []int) ([]int, error) { return shareOfCores(all, each, len(hosts), slices.Index(hosts, p)) }, start)
}

// shareOfCores returns those of the host with an index, or those of no host if that is negative.
func shareOfCores(all []int, each, hosts, index int) ([]int, error) {
	switch {
	case each*hosts >= len(all):
		return nil, fmt.Errorf("%d hosts with %d cores each need more than the %d that the lab may use: give them fewer", hosts, each, len(all))
	case index < 0:
		return all[each*hosts:], nil
	}
	return all[each*index:][:each], nil
}

// onCores calls start on a thread that may use only some of its processors. What start starts inherits that.
func onCores(choose func(all []int) ([]int, error), start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, some unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	var all []int
	for core := 0; len(all) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			all = append(all, core)
		}
	}
	chosen, err := choose(all)
	if err != nil {
		return err
	}
	for _, core := range chosen {
		some.Set(core)
	}
	if err := unix.SchedSetaffinity(0, &some); err != nil {
		return err
	}
	defer func() { _ = unix.SchedSetaffinity(0, &allowed) }() // it had these a moment ago
	return start()
}

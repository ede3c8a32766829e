package server

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
)

// Memory is a server's shared memory, opened to read.
type Memory struct {
	file *os.File
	// closing keeps the file's descriptor from passing to another file during a read.
	closing sync.RWMutex
	// Segment is the address from which pg_shmem_allocations counts.
	Segment uint64
}

// checkpointerTitle allows for a cluster_name.
var checkpointerTitle = regexp.MustCompile(`^postgres: (.*: )?checkpointer\b`)

// OpenMemory needs the right to trace the server's processes, but stops none.
//
// A read waits while the process that it goes through changes its mappings, and the whole guard waits with it. The postmaster does that
// throughout each fork, which can take seconds on a full machine. The checkpointer has the same addresses, never forks, and lasts until the shutdown.
func (p *Process) OpenMemory() (*Memory, error) {
	postmaster, err := procfs.NewProc(p.cmd.Process.Pid)
	if err != nil {
		return nil, err
	}
	mappings, err := postmaster.ProcMaps()
	if err != nil {
		return nil, err
	}
	var start, length uintptr
	for _, m := range mappings {
		if m.Perms.Shared && m.Perms.Write && m.EndAddr-m.StartAddr > length {
			start, length = m.StartAddr, m.EndAddr-m.StartAddr
		}
	}
	staff := p.staff()
	oldest := slices.IndexFunc(staff, func(c member) bool { return checkpointerTitle.MatchString(c.title) })
	if oldest < 0 {
		return nil, errors.New("the server has no checkpointer")
	}
	file, err := os.Open(fmt.Sprintf("/proc/%d/mem", staff[oldest].PID))
	if err != nil {
		return nil, err
	}
	return &Memory{file: file, Segment: uint64(start)}, nil
}

// Close may overlap with reads, which then fail.
func (m *Memory) Close() error {
	m.closing.Lock()
	defer m.closing.Unlock()
	return m.file.Close()
}

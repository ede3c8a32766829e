package server

import (
	"fmt"
	"os"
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

// OpenMemory needs the right to trace the postmaster, but does not stop it.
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
	file, err := os.Open(fmt.Sprintf("/proc/%d/mem", postmaster.PID))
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

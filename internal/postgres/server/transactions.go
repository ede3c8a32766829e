package server

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/procfs"
)

const (
	// runningAt is the offset of xids in PROC_HDR, of proc.h. ProcArrayStruct, of procarray.c, begins with their count.
	runningAt = 8
	// nextAt is the offset of nextXid in TransamVariablesData, of transam.h.
	nextAt = 8
	// maxBackends is the server's own limit.
	maxBackends = 1 << 18
)

// TransactionsQuery gives the offsets that OpenTransactions takes.
const TransactionsQuery = `select h.off, a.off from pg_shmem_allocations h, pg_shmem_allocations a where h.name = 'Proc Header' and a.name = 'Proc Array'`

// Transactions reads from a server's memory which transactions run.
// What it can't read counts as ended, so a surprise only makes its caller wait more.
type Transactions struct {
	memory *Memory
	// count, ids and next are addresses in shared memory.
	count, ids, next int64
}

// OpenTransactions is of use for as long as memory is open.
func (p *Process) OpenTransactions(memory *Memory, header, array uint64) (*Transactions, error) {
	counters, err := p.addressOf(p.countersName())
	follow := func(address int64) int64 {
		var pointer [8]byte
		if err == nil {
			_, err = memory.ReadAt(pointer[:], address)
		}
		return int64(binary.LittleEndian.Uint64(pointer[:]))
	}
	t := &Transactions{memory: memory, count: int64(memory.Segment + array), ids: follow(int64(memory.Segment + header + runningAt)), next: follow(counters) + nextAt}
	return t, err
}

func (p *Process) countersName() string {
	if p.version < 17 {
		return "ShmemVariableCache"
	}
	return "TransamVariables"
}

// FindTransactions does the slow part of OpenTransactions ahead of need.
func (p *Process) FindTransactions() {
	_, _ = p.addressOf(p.countersName()) // a failure is met again
}

// addressOf is the function addressOf, which reads thousands of symbols, but only once for each name.
func (p *Process) addressOf(name string) (int64, error) {
	if known, ok := p.addresses.Load(name); ok {
		return known.(int64), nil
	}
	address, err := addressOf(p.cmd.Process.Pid, name)
	if err == nil {
		p.addresses.Store(name, address)
	}
	return address, err
}

// Next returns the ID that the server will give out next.
func (t *Transactions) Next() (uint32, error) {
	var word [4]byte
	_, err := t.memory.ReadAt(word[:], t.next)
	return binary.LittleEndian.Uint32(word[:]), err
}

// Running returns, in order, IDs of transactions that had not ended when it was called. It takes no lock, so it may miss some.
// A nil Transactions knows of none.
func (t *Transactions) Running() []uint32 {
	var word [4]byte
	if t == nil {
		return nil
	}
	// The count comes first, since the array has old IDs beyond it.
	if _, err := t.memory.ReadAt(word[:], t.count); err != nil {
		return nil
	}
	words := make([]byte, len(word)*int(min(binary.LittleEndian.Uint32(word[:]), maxBackends)))
	if _, err := t.memory.ReadAt(words, t.ids); err != nil {
		return nil
	}
	var running []uint32
	for word := range slices.Chunk(words, len(word)) {
		if id := binary.LittleEndian.Uint32(word); id != 0 {
			running = append(running, id)
		}
	}
	slices.Sort(running)
	return running
}

// readBackend reads from a backend's own memory.
func readBackend(pid int, address int64, into []byte) error {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		return err
	}
	defer memory.Close()
	_, err = memory.ReadAt(into, address)
	return err
}

// addressOf finds a variable that the server exports to its extensions. Backends are forks, so they have it at the same address.
func addressOf(pid int, name string) (int64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	program, err := elf.Open(fmt.Sprintf("/proc/%d/exe", pid))
	if err != nil {
		return 0, err
	}
	defer program.Close()
	// Whatever fails among these leaves nothing to be found.
	value, found := dynamicSymbol(program, name)
	path, _ := process.Executable()
	mappings, _ := process.ProcMaps()
	first := slices.IndexFunc(mappings, func(m *procfs.ProcMap) bool { return path != "" && m.Pathname == path && m.Offset == 0 })
	switch {
	case !found || first < 0:
		return 0, fmt.Errorf("the server's variable %s was not found", name)
	case program.Type == elf.ET_DYN:
		return int64(mappings[first].StartAddr) + value, nil
	}
	return value, nil
}

// dynamicSymbol searches the table as it is in the file. A promotion wants three of its 10,000 symbols, and the library would decode them all each time.
func dynamicSymbol(program *elf.File, name string) (value int64, found bool) {
	const valueAt = 8 // in Elf64_Sym, which begins with the offset of the name
	table := program.SectionByType(elf.SHT_DYNSYM)
	if table == nil || program.Class != elf.ELFCLASS64 || int(table.Link) >= len(program.Sections) {
		return 0, false
	}
	symbols, _ := table.Data() // what can't be read has no symbol
	names, _ := program.Sections[table.Link].Data()
	for wanted := []byte(name + "\x00"); len(symbols) >= elf.Sym64Size; symbols = symbols[elf.Sym64Size:] {
		if at := int(program.ByteOrder.Uint32(symbols)); at < len(names) && bytes.HasPrefix(names[at:], wanted) {
			return int64(program.ByteOrder.Uint64(symbols[valueAt:])), true
		}
	}
	return 0, false
}

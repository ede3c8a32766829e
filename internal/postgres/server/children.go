package server

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// child is one of a server's processes as the kernel shows it, which needs no answer from the server.
type child struct {
	procfs.Proc
	// title is what ps shows, such as "postgres: startup recovering 000000010000000000000003".
	title string
}

func (p *Process) children() (found []child) {
	postmaster := p.cmd.Process.Pid
	var procs procfs.Procs
	if list, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", postmaster)); err == nil {
		for _, field := range strings.Fields(string(list)) {
			pid, _ := strconv.Atoi(field) // the kernel's
			if proc, err := procfs.NewProc(pid); err == nil {
				procs = append(procs, proc)
			}
		}
	} else {
		procs, _ = procfs.AllProcs() // not every kernel keeps that list
	}
	for _, proc := range procs {
		if stat, err := proc.Stat(); err == nil && stat.PPID == postmaster {
			words, _ := proc.CmdLine() // it may have ended
			found = append(found, child{proc, strings.TrimSpace(strings.Join(words, " "))})
		}
	}
	return found
}

// GuardWaitsForLock reports whether a session of the guard's waits for a lock. The server can't be asked,
// since that lock may be on a catalog that any query or login reads.
func (p *Process) GuardWaitsForLock() bool {
	return slices.ContainsFunc(p.children(), func(c child) bool {
		if !strings.Contains(c.title, " "+GuardRole+" ") || !strings.HasSuffix(c.title, " waiting") {
			return false
		}
		stat, err := c.Stat()
		return err == nil && stat.State != "T"
	})
}

// Frozen returns the name of a process that has been stopped, if it is the server's own or the relay's sender, and not a client's.
func (p *Process) Frozen() string {
	for _, c := range p.children() {
		own := !strings.Contains(c.title, "[local]") || strings.Contains(c.title, "walsender "+GuardRole+" [local] START_REPLICATION") ||
			strings.Contains(c.title, "walsender "+GuardRole+" [local] streaming")
		if stat, err := c.Stat(); own && err == nil && stat.State == "T" {
			return strings.TrimPrefix(c.title, "postgres: ")
		}
	}
	return ""
}

// working reports whether any of the server's processes has or wants a processor, or waits for a disk.
func (p *Process) working() bool {
	return slices.ContainsFunc(p.children(), func(c child) bool {
		stat, err := c.Stat()
		return err == nil && atWork(stat)
	})
}

func atWork(stat procfs.ProcStat) bool { return stat.State == "R" || stat.State == "D" }

// Recovery is one look at the process that a server waits for before it answers: the
// startup process, or the postmaster until there is one.
type Recovery struct {
	// Segment is the name of the WAL file that it replays, once it has begun to.
	Segment string
	// Steps changes whenever it runs.
	Steps uint64
	// Working says that it has or wants a processor, or waits for a disk. Asleep says that it waits for an event.
	Working, Asleep bool
}

// Recovery returns a zero value if the server has ended. It is not for concurrent use.
func (p *Process) Recovery() (r Recovery) {
	if p.startup == 0 {
		for _, c := range p.children() {
			if words := strings.Fields(c.title); slices.Contains(words, "startup") && !strings.Contains(c.title, "[local]") {
				p.startup = c.PID
			}
		}
	}
	pid := p.startup
	if pid == 0 {
		pid = p.cmd.Process.Pid
	}
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return r
	}
	stat, _ := proc.Stat() // as above
	status, _ := proc.NewStatus()
	words, _ := proc.CmdLine()
	if _, after, found := strings.Cut(strings.Join(words, " "), " recovering "); found {
		r.Segment, _, _ = strings.Cut(after, " ")
	}
	r.Steps = uint64(stat.UTime+stat.STime) + status.TotalCtxtSwitches()
	r.Working, r.Asleep = atWork(stat), stat.State == "S"
	return r
}

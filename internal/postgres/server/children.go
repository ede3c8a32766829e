package server

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"cellmend/internal/child"
	"cellmend/internal/cpu"
)

// member is one of a server's processes as the kernel shows it, which needs no answer from the server.
type member struct {
	procfs.Proc
	// title is what ps shows, such as "postgres: startup recovering 000000010000000000000003".
	title string
}

// serves reports whether it runs clients' statements, and none of the guard's.
func (c member) serves() bool {
	return strings.Contains(c.title, " [local]") && !strings.Contains(c.title, " "+GuardRole+" ") || strings.Contains(c.title, " parallel worker ")
}

func (p *Process) childIDs() (pids []int) {
	postmaster := p.cmd.Process.Pid
	pids, err := cpu.ChildrenOfThread(postmaster, postmaster)
	if err == nil {
		return pids
	}
	procs, _ := procfs.AllProcs() // not every kernel keeps that list
	for _, proc := range procs {
		if stat, err := proc.Stat(); err == nil && stat.PPID == postmaster {
			pids = append(pids, proc.PID)
		}
	}
	return pids
}

// roster remembers which children serve clients, so that a look at a server with thousands costs little more than at an idle one.
type roster struct {
	mu sync.Mutex
	// serving is never modified. begun numbers the listings, and kept is the one that it comes from.
	serving     map[int]bool
	begun, kept uint64
	// arrived says that a client has connected since the last roll call.
	arrived atomic.Bool
	// called has the children at that roll call, and own those of them that serve no client.
	called, own []int
	unsure      bool
}

// children returns the server's own processes and the guard's sessions, and the ids of those that serve clients.
func (p *Process) children() (staff []member, serving []int) {
	// No lock is held meanwhile, since the reading of a title waits for a process that is changing its mappings, however starved that is.
	p.roster.mu.Lock()
	p.roster.begun++
	known, number, found := p.roster.serving, p.roster.begun, map[int]bool{}
	p.roster.mu.Unlock()
	for _, pid := range p.childIDs() {
		if !known[pid] {
			proc, err := procfs.NewProc(pid)
			if err != nil {
				continue
			}
			words, _ := proc.CmdLine() // it may have ended
			if c := (member{proc, strings.TrimSpace(strings.Join(words, " "))}); !c.serves() {
				staff = append(staff, c)
				continue
			}
		}
		serving, found[pid] = append(serving, pid), true
	}
	p.roster.mu.Lock()
	defer p.roster.mu.Unlock()
	if number > p.roster.kept {
		p.roster.serving, p.roster.kept = found, number
	}
	return staff, serving
}

// signal sends one to a process, and reports whether that was still one of the server's.
func (p *Process) signal(pid int, signal syscall.Signal) bool {
	return child.Signal(pid, signal, func() bool {
		// Once the postmaster has been waited for, its id may be another's too.
		return cpu.Parent(pid) == p.PID() && !errors.Is(p.cmd.Process.Signal(syscall.Signal(0)), os.ErrProcessDone)
	})
}

// PID implements child.Server. It is the postmaster's.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Processes implements child.Server.
func (p *Process) Processes() (own, clients []int) {
	staff, clients := p.children()
	own = []int{p.PID()}
	for _, m := range staff {
		own = append(own, m.PID)
	}
	return own, clients
}

// Tasks implements child.Crowded.
func (p *Process) Tasks() []int { return p.childIDs() }

// AwaitsGuard implements child.Server. With an archive_library, even a login makes a hundred calls that wait at the system call gate.
func (p *Process) AwaitsGuard() (waits bool) {
	_ = p.gate.raw.Control(func(fd uintptr) { // once it is closed, no call waits
		ready := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		_, err := unix.Poll(ready, 0)
		waits = err == nil && ready[0].Revents&unix.POLLIN != 0
	})
	return waits
}

// DiskStalled implements child.Server.
func (p *Process) DiskStalled() bool { return p.home.DiskStalled != nil && p.home.DiskStalled() }

// WithTimeout is context.WithTimeout on the server's own clock, which leaves out its waits.
func (p *Process) WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return child.WithTimeout(parent, p, timeout)
}

// Stopped reports whether a signal has stopped one of the server's own processes, or one of the guard's sessions.
func (p *Process) Stopped() bool {
	own, _ := p.Processes()
	return cpu.Of(own...).Stopped
}

func (p *Process) staff() []member {
	staff, _ := p.children()
	return staff
}

// GuardWaitsForLock reports whether a session of the guard's waits for a lock. The server can't be asked,
// since that lock may be on a catalog that any query or login reads.
func (p *Process) GuardWaitsForLock() bool { return p.guardWaits("") }

// dismissWaitingLogins ends the guard's logins that wait for a lock. It calls before for each.
func (p *Process) dismissWaitingLogins(before func()) {
	for _, c := range p.staff() {
		if strings.Contains(c.title, " "+GuardRole+" ") && strings.HasSuffix(c.title, " [local] startup waiting") {
			before()
			p.signal(c.PID, syscall.SIGTERM)
		}
	}
}

// loginWaits reports whether a login of the guard's to that database has been authenticated, and waits for a lock.
func (p *Process) loginWaits(database string) bool {
	return p.guardWaits(" " + database + " [local] startup")
}

func (p *Process) guardWaits(doing string) bool {
	return slices.ContainsFunc(p.staff(), func(c member) bool {
		if !strings.Contains(c.title, " "+GuardRole+" ") || !strings.HasSuffix(c.title, doing+" waiting") {
			return false
		}
		// A session that stands in line for pg_sequence holds up none of the guard's others.
		stat, err := c.Stat()
		return err == nil && stat.State != "T" && !strings.HasSuffix(c.title, " LOCK TABLE waiting")
	})
}

// CallRoll brings HasClients and the Crowd up to date. It returns the name of a process that has been stopped, if that is the server's own
// or the relay's sender, and not a client's. It reads no title unless a process has come, gone or stopped. It is not for concurrent use.
func (p *Process) CallRoll() (frozen string) {
	r := &p.roster
	// A process that has just come may not have its title yet, so the next call lists them again.
	if arrived, now := r.arrived.Swap(false), p.childIDs(); arrived || r.unsure || !slices.Equal(now, r.called) {
		own, clients := p.Processes()
		r.called, r.own, r.unsure = now, own[1:], arrived || !slices.Equal(now, r.called)
		p.Crowd.Expect(len(clients))
	}
	if !slices.ContainsFunc(r.own, func(pid int) bool { return cpu.State(pid) == "T" }) {
		return ""
	}
	for _, c := range p.staff() {
		own := !strings.Contains(c.title, "[local]") || strings.Contains(c.title, "walsender "+GuardRole+" [local] START_REPLICATION") ||
			strings.Contains(c.title, "walsender "+GuardRole+" [local] streaming")
		if own && cpu.State(c.PID) == "T" {
			return strings.TrimPrefix(c.title, "postgres: ")
		}
	}
	return ""
}

// HasClients reports whether a client may have a session.
func (p *Process) HasClients() bool {
	p.roster.mu.Lock()
	defer p.roster.mu.Unlock()
	return len(p.roster.serving) > 0 || p.roster.arrived.Load()
}

// working reports whether any of the server's processes has or wants a processor, or waits for a disk.
func (p *Process) working() bool {
	counts := cpu.Of(p.childIDs()...)
	return counts.Runnable || counts.Blocked
}

func atWork(stat procfs.ProcStat) bool { return stat.State == "R" || cpu.Blocked(stat.State) }

// Recovery is one look at the process that a server waits for before it answers: the
// startup process, or the postmaster until there is one.
type Recovery struct {
	// Segment is the name of the WAL file that it replays, once it has begun to.
	Segment string
	// Steps changes whenever it runs.
	Steps uint64
	// Working says that it has or wants a processor, or waits for a disk. Asleep says that it waits for an event.
	Working, Asleep bool
	// Syncing says that it waits for a disk that has not stalled, as it does in the one long call that syncs all of its files.
	Syncing bool
}

// Recovery returns a zero value if the server has ended. It is not for concurrent use.
func (p *Process) Recovery() (r Recovery) {
	if p.startup == 0 {
		for _, c := range p.staff() {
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
	r.Syncing = cpu.Blocked(stat.State) && !p.DiskStalled()
	return r
}

package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// Each process that enters a database, be it a client's backend or a background worker, first asks with access(2)
// whether the database's directory exists. The system call gate stops it there, before it has run any of that database's code.

var databasePath = regexp.MustCompile(`^(?:base|` + spacesDir + `/[0-9]+/\w+)/([0-9]+)\x00`)

var commitLogPath = regexp.MustCompile(`^(pg_xact)\x00`)

// Entrant is a process that is about to enter a database.
type Entrant struct {
	Process, Database uint32
	// Client is false for a background worker.
	Client bool
}

// Entrance decides who enters a server's databases.
type Entrance interface {
	// Admit waits until a process may. With an error, its login fails.
	Admit(context.Context, Entrant) error
	// BeforeLimitMoves is called while a vacuum waits that is about to work out the server's limit of transaction IDs anew.
	BeforeLimitMoves(context.Context)
}

// Resident is a background worker that entered its database while the server had no Entrance.
type Resident struct {
	Process  *os.Process
	Database uint32
}

// door is a server's Entrance, or its residents until it has one.
type door struct {
	mu        sync.Mutex
	entrance  Entrance
	residents []Resident
}

// HoldEntrance has an Entrance decide on each process that enters a database from now on, apart from the guard's own
// sessions, and from the workers that can't draw from a sequence. It returns the background workers that it comes too late for.
func (p *Process) HoldEntrance(entrance Entrance) []Resident {
	d := &p.door
	d.mu.Lock()
	defer d.mu.Unlock()
	d.entrance = entrance
	d.forgetEnded()
	return slices.Clone(d.residents)
}

func (d *door) forgetEnded() {
	d.residents = slices.DeleteFunc(d.residents, func(r Resident) bool {
		return errors.Is(r.Process.Signal(syscall.Signal(0)), os.ErrProcessDone)
	})
}

func (d *door) admit(ctx context.Context, entrant Entrant) error {
	d.mu.Lock()
	if entrance := d.entrance; entrance != nil {
		d.mu.Unlock()
		return entrance.Admit(ctx, entrant)
	}
	defer d.mu.Unlock()
	if entrant.Client {
		return nil // a promotion ends a standby's sessions
	}
	process, err := os.FindProcess(int(entrant.Process))
	if d.forgetEnded(); err == nil {
		d.residents = append(d.residents, Resident{process, entrant.Database})
	}
	return err
}

// answerTruncation lets a process list pg_xact, as a vacuum does just before it moves the limit of transaction IDs.
func (g *syscallGate) answerTruncation(ctx context.Context, n notification) {
	g.door.mu.Lock()
	entrance := g.door.entrance
	if g.door.mu.Unlock(); entrance != nil {
		entrance.BeforeLimitMoves(ctx)
	}
	g.answer(n, true)
}

// entranceFilter goes before the rest of the system call gate's filter.
func entranceFilter() []unix.SockFilter {
	const numberAt, modeAt = 0, 16 + (accessPathArg+1)*8 // in seccomp_data
	const load, equal = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ
	return []unix.SockFilter{
		{Code: load, K: numberAt},
		{Code: equal, K: sysAccess, Jf: 3},
		{Code: load, K: modeAt},
		{Code: equal, K: unix.F_OK, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
}

// answerEntry lets a call of access(2) go on, once the entrance has admitted its process.
func (g *syscallGate) answerEntry(ctx context.Context, n notification) {
	if g.door == nil {
		g.answer(n, true)
		return
	}
	entrant, err := n.entrant()
	// A shortage of descriptors must not let one through.
	for err != nil && exists(n.pid) && sched.Rest(ctx, 10*time.Millisecond) {
		entrant, err = n.entrant()
	}
	if err == nil && entrant.Database != 0 {
		err = g.door.admit(ctx, entrant)
	}
	g.answer(n, err == nil)
}

// entrant describes a call's process. It gives no database if the entrance has no say in the call.
func (n notification) entrant() (entrant Entrant, err error) {
	line, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.pid))
	title := string(line)
	if err != nil || !strings.HasPrefix(title, "postgres: ") {
		return entrant, err
	}
	exempt := []string{" parallel worker ", " autovacuum worker"}
	client := strings.Contains(title, " [local]")
	if client {
		exempt = []string{" " + GuardRole + " "}
	}
	for _, words := range exempt {
		if strings.Contains(title, words) {
			return entrant, nil
		}
	}
	path := make([]byte, 80)
	// The read is cut short if the path is at the end of a mapping.
	if err := readBackend(int(n.pid), int64(n.args[accessPathArg]), path); err != nil && path[0] == 0 {
		return entrant, err
	}
	match := databasePath.FindSubmatch(path)
	if match == nil {
		return entrant, nil
	}
	database, err := strconv.ParseUint(string(match[1]), 10, 32)
	return Entrant{Process: n.pid, Database: uint32(database), Client: client}, err
}

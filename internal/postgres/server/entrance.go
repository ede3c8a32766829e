package server

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// Each process that enters a database, be it a client's backend or a background worker, first asks with access(2)
// whether the database's directory exists. The outlet stops it there, before it has run any of that database's code.

var databasePath = regexp.MustCompile(`^(?:base|` + spacesDir + `/[0-9]+/\w+)/([0-9]+)\x00`)

// Entrance waits until a process may enter a database. With an error, its login fails.
type Entrance func(ctx context.Context, process, database uint32) error

// HoldEntrance has an Entrance decide on each process that enters a database from now on, apart from the guard's own
// sessions, and from the workers that can't draw from a sequence.
func (p *Process) HoldEntrance(entrance Entrance) { p.entrance.Store(&entrance) }

// entranceFilter goes before the rest of the outlet's filter.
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
func (o *outlet) answerEntry(ctx context.Context, n notification) {
	if o.entrance == nil || o.entrance.Load() == nil {
		o.answer(n, true)
		return
	}
	database, err := n.entersDatabase()
	// A shortage of descriptors must not let one through.
	for err != nil && exists(n.pid) && sched.Rest(ctx, 10*time.Millisecond) {
		database, err = n.entersDatabase()
	}
	if err == nil && database != 0 {
		err = (*o.entrance.Load())(ctx, n.pid, database)
	}
	o.answer(n, err == nil)
}

// entersDatabase returns the database that a call's process is entering, or 0 if the entrance has no say in the call.
func (n notification) entersDatabase() (uint32, error) {
	line, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.pid))
	title := string(line)
	if err != nil || !strings.HasPrefix(title, "postgres: ") {
		return 0, err
	}
	exempt := []string{" parallel worker ", " autovacuum worker"}
	if strings.Contains(title, " [local]") {
		exempt = []string{" " + GuardRole + " "}
	}
	for _, words := range exempt {
		if strings.Contains(title, words) {
			return 0, nil
		}
	}
	path := make([]byte, 80)
	// The read is cut short if the path is at the end of a mapping.
	if err := readBackend(int(n.pid), int64(n.args[accessPathArg]), path); err != nil && path[0] == 0 {
		return 0, err
	}
	match := databasePath.FindSubmatch(path)
	if match == nil {
		return 0, nil
	}
	database, err := strconv.ParseUint(string(match[1]), 10, 32)
	return uint32(database), err
}

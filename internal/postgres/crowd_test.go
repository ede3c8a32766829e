package postgres

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/cpu"
	"cellmend/internal/postgres/supervisor"
)

// confine keeps some processes, and those that they start, to one processor.
func confine(t *testing.T, pids ...int) {
	var allowed, one unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &allowed))
	for i := 0; one.Count() == 0; i++ {
		if allowed.IsSet(i) {
			one.Set(i)
		}
	}
	for _, pid := range pids {
		must(t, unix.SchedSetaffinity(pid, &one))
	}
}

// spin starts sessions that each want a whole processor for as long as the test runs, and returns one's process.
func (n *node) spin(sessions int) (pid int) {
	for range sessions {
		conn := n.connect()
		pid = int(conn.PID())
		begin(n.t, conn, "do $$ begin loop end loop; end $$")
	}
	return pid
}

func TestCrowdOfBusyBackendsIsPutBehindTheServersOwnProcesses(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	confine(t, postmaster(t, a))
	busy := a.spin(4)
	priority := func(pid int) int {
		priority, err := unix.Getpriority(unix.PRIO_PROCESS, pid)
		must(t, err)
		return priority
	}
	eventually(t, "the backends are behind", func() bool { return a.state().Crowded && priority(busy) < priority(postmaster(t, a)) })
	if own, _ := strconv.Atoi(a.inside("select pid from pg_stat_replication")); priority(own) != priority(postmaster(t, a)) {
		t.Error("the guard's WAL sender was put behind too")
	}
}

func TestServerThatWaitsForAProcessorIsNotHungUntilItIsStopped(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	own, err := strconv.Atoi(a.inside("select pg_backend_pid()"))
	must(t, err)
	confine(t, postmaster(t, a), own)
	a.spin(2)
	// The guard's session now gets a hundredth of a processor, so this keeps every probe waiting for longer than two timeouts.
	cpu.Weigh(own, 19)
	begun := time.Now()
	go a.inside(fmt.Sprintf("do $$ begin while clock_timestamp() < now() + '%d ms' loop end loop; end $$", (4 * supervisor.ProbeTimeout).Milliseconds()))
	staysUsable(t, 4*supervisor.ProbeTimeout-time.Since(begun), a)

	must(t, syscall.Kill(postmaster(t, a), syscall.SIGSTOP))
	a.unusable(string(supervisor.Hung))
}

func TestKilledServerLeavesNoPOSIXSegments(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t, "dynamic_shared_memory_type=posix")
	conn := a.connect()
	// The statistics of many tables outgrow the main segment.
	query(t, conn, "do $$ begin for i in 1..50 loop execute format('create table t%s ()', i); end loop; end $$")
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", conn.PID()))
	must(t, err)
	segments := regexp.MustCompile(`/dev/shm/PostgreSQL\.\d+`).FindAllString(string(maps), -1)
	if len(segments) < 2 {
		t.Fatalf("a backend has only the segments %q", segments)
	}
	must(t, syscall.Kill(postmaster(t, a), syscall.SIGKILL))
	eventually(t, "the exit shows", a.exited)
	for _, segment := range segments {
		if _, err := os.Stat(segment); err == nil {
			t.Errorf("%s is left", segment)
		}
	}
}

package server

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// syncAfter is how long after a start the file system is synced, unless a checkpoint comes first.
const syncAfter = 10 * time.Second

// checkpointPath matches a directory that each checkpoint lists before it moves the control file on, and a path that could not be read.
var checkpointPath = regexp.MustCompile(`^(` + SnapshotsDir + `\x00|\x00)`)

// lateSync takes the sync of the whole file system out of a server's start, where it waits for all that the machine's other replicas
// have written. A server that crashed may have left writes that are not on disk, and that replay does not make again. A power cut
// harms nothing while replay still begins before them, so the sync is due only before the next checkpoint or restartpoint.
// Each run owes one, since the run before may have been shut down without paying. See journal/quick-starts.md.
type lateSync struct {
	home *Dir
	data string
	// pay returns once the sync has been made.
	pay  func()
	paid chan struct{}
}

func newLateSync(home *Dir, data string) *lateSync {
	s := &lateSync{home: home, data: data, paid: make(chan struct{})}
	s.pay = sync.OnceFunc(func() {
		defer close(s.paid)
		defer home.lateSyncs.Add(1)
		if raw, err := home.dir.SyscallConn(); err == nil { // no server runs once the home is closed
			_ = raw.Control(func(fd uintptr) { _ = unix.Syncfs(int(fd)) }) // the server too would go on after a failure
		}
	})
	return s
}

func stopSyncs() []unix.SockFilter {
	return []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_SYNCFS, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
}

// owed reports whether the sync has yet to end. A nil lateSync owes none.
func (s *lateSync) owed() bool {
	if s == nil {
		return false
	}
	select {
	case <-s.paid:
		return false
	default:
		return true
	}
}

// takesOver reports whether a syncfs need not be made now. A server makes one only as it starts, but a command that it runs may make any.
func (s *lateSync) takesOver(n notification) bool {
	title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.pid)) // at any doubt, the call is made
	var target, own syscall.Stat_t
	if !s.owed() || !strings.HasPrefix(string(title), "postgres: ") ||
		syscall.Stat(fmt.Sprintf("/proc/%d/fd/%d", n.pid, int32(n.args[0])), &target) != nil || syscall.Stat(s.home.Name(), &own) != nil || target.Dev != own.Dev {
		return false
	}
	// Replay writes pages, and none may reach the disk before its WAL.
	return s.home.SyncTree(filepath.Join(s.data, "pg_wal")) == nil
}

func (g *syscallGate) answerSync(n notification) {
	if g.late.takesOver(n) {
		g.send(verdict{id: n.id})
	} else {
		g.answer(n, true)
	}
}

// LateSyncs counts the syncs of the file system that have been made for this home's servers.
func (d *Dir) LateSyncs() uint64 { return d.lateSyncs.Load() }

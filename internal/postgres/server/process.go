package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"cellmend/internal/child"
	"cellmend/internal/postgres/enclosure"
	"cellmend/internal/postgres/wal"
)

const (
	// quitPatience is how long a server gets to end its children before all are killed.
	quitPatience = 300 * time.Millisecond
	// A shutdown is looked at every shutdownPoll, for as long as it has done some work within shutdownPatience.
	shutdownPoll, shutdownPatience = 100 * time.Millisecond, 5 * time.Second
)

// Process is a running server.
type Process struct {
	// Raised has the settings, as name=value, that it was given above their configured values to match a primary's.
	Raised []string
	// RelayName is the application_name of its only synchronous standby: its own guard. The server
	// heeds any stream of that name, so it is random, and no session has it unless it copies it.
	RelayName string
	// Crowd must be run for as long as the server does.
	Crowd *child.Crowd

	home    *Launcher
	gate    *syscallGate
	data    string
	version int
	limits  wal.Limits
	cmd     *exec.Cmd
	exited  chan struct{}
	alarm   *alarm
	// armed completes the alarm, once the postmaster is up.
	armed  func() error
	words  lastWords
	logins *ownLogins
	// shut fails the sends that wait for a clearance, and all later ones.
	shut context.CancelFunc
	// interlockNoted and noted say that the two parts of Tether have succeeded, and startup is the startup process once Recovery has found it.
	interlockNoted atomic.Bool
	noted          atomic.Bool
	startup        int
	door           door
	roster         roster
	polls          pollGuard
	bar            bar
	// sparing makes a second stop wait for the first to end the archiver, which has no title to be found by as it dies.
	sparing sync.Mutex
	// addresses has those of the variables that have been looked up, by name.
	addresses sync.Map
	// wallsWanted asks tendWalls to look now. It is nil if the server has no walls.
	wallsWanted chan chan<- enclosure.Survey
}

// Start starts a server on data, and returns before it takes connections. Its
// log goes to output, and what it sends on connections of its own waits until it
// is cleared. No other server of this home may be running. ALTER SYSTEM outranks the settings.
func (l *Launcher) Start(ctx context.Context, data string, settings []string, output io.Writer, cleared Clearance) (*Process, error) {
	programs := l.suit(ctx, data)
	// A lock file's process id may be someone else's by now.
	err := errors.Join(l.configure(data, settings), l.allowTablespaces(data),
		l.RemoveAll(filepath.Join(data, "postmaster.pid")), l.RemoveAll("run/.s.PGSQL.5432.lock"),
		l.RemoveAll(filepath.Join(data, promoteFile)), l.RemoveBars(data))
	if err != nil {
		return nil, err
	}
	configured, err := l.startSettings(ctx, data)
	if err != nil {
		return nil, err
	}
	raised, err := l.raisedLimits(ctx, data, configured)
	if err != nil {
		return nil, err
	}
	marked, err := openMarked(l.Root)
	if err != nil {
		return nil, err
	}
	defer marked.Close()
	// The system call gate depends on the library, so that is pinned for this run.
	library := configured["archive_library"]
	relay := "cellmend_relay_" + rand.Text()
	pinned := []string{"synchronous_standby_names=" + relay, "archive_library=" + library, CLibrarySetting + "=" + cLibrary(ctx)}
	cmd := l.commandIn(context.WithoutCancel(ctx), programs, "postgres", l.arguments(data, slices.Concat(raised, pinned))...)
	cmd.ExtraFiles = []*os.File{marked}
	if l.PasswordFile != "" {
		cmd.Env = append(cmd.Env, "PGPASSFILE="+l.PasswordFile)
	}
	p := &Process{Raised: raised, RelayName: relay, home: l, data: data, version: l.Version(data), cmd: cmd, exited: make(chan struct{})}
	p.limits = limitsOf(configured, raised)
	p.Crowd, p.logins = child.NewCrowd(p), &ownLogins{output: output, ended: map[int]uint64{}}
	p.words.onAccusal = func() { l.Lull.Stir(PageAccused) }
	var log *os.File
	if p.alarm, log, err = newAlarm(&p.words, p.logins, &l.Lull); err != nil {
		return nil, err
	}
	defer log.Close()
	l.alarms.Store(p.alarm, nil)
	go func() { <-p.alarm.drained; l.alarms.Delete(p.alarm) }()
	p.armed = sync.OnceValue(func() error { return p.alarm.watchPostmaster(p.cmd.Process.Pid) })
	p.cmd.Stdout, p.cmd.Stderr = log, log
	p.cmd.SysProcAttr.Pdeathsig = syscall.SIGQUIT // the postmaster then ends its children
	// With this flag the filter lets the postmaster's own start through. Go could not answer while it starts a process.
	p.cmd.SysProcAttr.Cloneflags |= syscall.CLONE_SYSVSEM
	running, shut := context.WithCancel(context.WithoutCancel(ctx))
	p.shut = shut
	filter := func() error {
		out, err := openSyscallGate(library != "")
		if err != nil {
			return fmt.Errorf("%w: its calls can't be filtered (%w). That takes Linux 5.5 or later, and a container that allows seccomp filters", errUnguarded, err)
		}
		out.enqueue = func(file string) {
			if l.QueueForArchive(running, file) == nil {
				p.wakeArchiver()
			}
		}
		out.decodes, out.permits = func(pid uint32, slot string) { p.noteSlotUse(running, pid, slot) }, l.PermitInitFork
		out.dialOwnPort, p.gate = l.connector.dialOwnPort, out
		out.door, out.late = &p.door, newLateSync(l.Dir, data)
		go l.keep(running, out, p.exited, cleared)
		return nil
	}
	tendWalls := l.encloseServer(p, settings)
	// The server's log has the cause of its end.
	if err := child.Start(p.cmd, filter, func(error) { shut(); close(p.exited) }); err != nil {
		return nil, err
	}
	go tendWalls()
	p.alarm.postmaster.Store(int64(p.PID()))
	if err := p.checkReadable(); err != nil {
		return nil, errors.Join(err, p.Kill())
	}
	l.connector.running.Store(p)
	return p, nil
}

var errUnguarded = errors.New("no server may run on this machine")

// checkReadable fails if the kernel hides the server's memory, from which the filter takes the names of files.
func (p *Process) checkReadable() error {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", p.cmd.Process.Pid))
	if err == nil {
		return memory.Close()
	}
	// A server that has ended already says why in its log.
	if title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.cmd.Process.Pid)); len(title) == 0 || !errors.Is(err, os.ErrPermission) {
		return nil
	}
	return fmt.Errorf("%w: its memory can't be read. Set kernel.yama.ptrace_scope to 0 or 1, and give a replica that runs as root CAP_SYS_PTRACE", errUnguarded)
}

// LastWords returns what the log says of why the server ended.
func (p *Process) LastWords() error {
	select {
	case <-p.alarm.drained:
	case <-time.After(quitPatience): // a process of its own may outlive it
	}
	if err := p.words.err(); err != nil {
		return err
	}
	return fmt.Errorf("the postmaster ended (%v), and logged no cause", p.cmd.ProcessState)
}

// ForgetWords keeps what the server has logged so far out of its LastWords.
func (p *Process) ForgetWords() { p.words.forget() }

// Exited is closed once the postmaster has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Changed usually gives a value when the server logs a changed setting, a pause
// in replay or a promotion. A query may not show it for a moment yet.
func (p *Process) Changed() <-chan struct{} { return p.alarm.changed }

// Announced gives a value when the postmaster logs something, as it does once it takes sessions.
func (p *Process) Announced() <-chan struct{} { return p.alarm.announced }

// Consistent reports whether the server is known to have replayed all that its data may reflect, though it may take no session.
func (p *Process) Consistent() bool { return p.alarm.consistent.Load() }

// Abandoned counts the commits so far that stopped waiting for the standby, and the decodings, which never wait, on a
// server that has answered a query. With an error, there may be any number.
// If ctx has ended, it does not wait for the server's log.
func (p *Process) Abandoned(ctx context.Context) (uint64, error) {
	if err := p.armed(); err != nil {
		return 0, err
	}
	return p.alarm.count(ctx)
}

// Tether notes which shared memory is the server's, so that it is freed once the server has ended, even if that is killed.
func (p *Process) Tether() error { return errors.Join(p.noteSegments(), p.noteInterlock()) }

// Reload makes the server read its configuration again.
func (p *Process) Reload() error { return p.cmd.Process.Signal(syscall.SIGHUP) }

// promoteFile is the guard's, and stays in the data directory only until the server has acted on it.
const promoteFile = "promote"

// Promote asks a standby to replay the WAL that it has and open a new timeline,
// as pg_ctl does, but without its polling.
func (p *Process) Promote() error {
	if err := p.AllowPromotion(); err != nil {
		return err
	}
	if err := p.home.WriteFile(filepath.Join(p.data, promoteFile), nil, 0o644); err != nil {
		return err
	}
	return p.cmd.Process.Signal(syscall.SIGUSR1)
}

// Stopping reports whether the postmaster has been told to shut down, by anyone.
func (p *Process) Stopping() bool {
	const line = 7                                                         // LOCK_FILE_LINE_PM_STATUS, counted from 0
	content, _ := p.home.ReadFile(filepath.Join(p.data, "postmaster.pid")) // one that has ended has none
	lines := strings.Split(string(content), "\n")
	return len(lines) > line && lines[line] == "stopping"
}

// Shutdown stops the server cleanly, with a checkpoint. After that it would wait only for archive_command, which
// may never end, so it is killed. So is one whose processes all sleep for shutdownPatience, which is an error.
func (p *Process) Shutdown(ctx context.Context) error {
	p.shut() // a process that waits in a send heeds no request to end
	if err := p.cmd.Process.Signal(syscall.SIGINT); err != nil {
		return err
	}
	for idle := time.Duration(0); idle < shutdownPatience; {
		select {
		case <-p.exited:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(shutdownPoll):
		}
		if control, _ := p.home.ReadControl(ctx, p.data); control.Stopped {
			return p.Kill()
		}
		if idle += shutdownPoll; p.working() {
			idle = 0
		}
	}
	return errors.Join(errors.New("it hung as it was shut down"), p.Kill())
}

// Kill stops the server with no checkpoint, and returns once none of its
// processes can write any more.
func (p *Process) Kill() error {
	_ = p.Tether() // it may have no segment yet, or have removed it
	p.spareArchiveCommand()
	_ = p.cmd.Process.Signal(syscall.SIGQUIT) // fails only if it has ended
	select {
	case <-p.exited:
		if p.cmd.ProcessState.Success() {
			return nil // it waited for its children
		}
	case <-time.After(quitPatience):
	}
	err := p.home.sweep()
	if err == nil {
		<-p.exited
	}
	return err
}

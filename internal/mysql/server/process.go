package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"cellmend/internal/child"
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/stream"
	"cellmend/internal/sched"
)

// The files of a run directory, beside the binlogs and relay logs.
const (
	socketFile = "socket"
	doorFile   = "door"
	scriptFile = "start.sql"
	// clientFile is an option file with which the mysql program logs in as the guard.
	clientFile = "guard.cnf"
)

// The files of a data directory in which a server keeps its UUID, and what it was given by SET PERSIST.
const (
	UUIDFile      = "auto.cnf"
	PersistedFile = "mysqld-auto.cnf"
)

// StartOptions describe one run of a server.
type StartOptions struct {
	// Data is its data directory. Run is emptied, and then has all of its files that must not outlive it. Both are absolute.
	Data, Run string
	// Settings are the operator's, each name=value.
	Settings []string
	// Env is added to its environment.
	Env []string
	// Log takes the server's own, and may be nil.
	Log *slog.Logger
	// DiskStalled is as in child.Server.
	DiskStalled func() bool
	// DiskFull, which may be nil, is called when the server logs that a write has failed for want of room.
	DiskFull func()
}

// Process is one run of a server. It implements child.Server.
type Process struct {
	*Session
	opts    StartOptions
	process *os.Process
	said    words
	// second says that an earlier recovery of the same Start has been given up.
	second bool
	// ended is set once exited is closed.
	exited chan struct{}
	ended  error
	// frozen is held while the guard keeps it stopped, and shared by whoever is timing it.
	frozen sync.RWMutex
}

// Start runs a server as a follower that has no source yet, and returns once it answers. The caller must Kill and Close it.
// It calls advanced while the recovery gets on, and fails if that stands still for patience.
func (p Program) Start(ctx context.Context, opts StartOptions, patience time.Duration, advanced func()) (*Process, error) {
	for first := true; ; first = false {
		process, err := p.launch(ctx, opts)
		if err != nil {
			return nil, err
		}
		process.second = !first
		var outdated bool
		if err = process.awaitAnswer(ctx, patience, advanced); err == nil {
			limited, cancel := context.WithTimeout(ctx, patience)
			outdated, err = process.relearnKept(limited)
			if cancel(); err != nil {
				err = cmp.Or(process.Damage(), err)
			}
		}
		// A server that was killed as it moved a table to another database calls the file missing, and only then moves it back.
		// So a file counts as missing only if a second start says so too.
		if err == nil && !outdated && (!first || !process.said.onlyMissesFiles()) {
			if err = process.loadForeignKeys(ctx, patience, advanced); err == nil {
				return process, nil
			}
			err = cmp.Or(process.Damage(), err)
		}
		process.Kill()
		if process.Close(); err != nil {
			return nil, err
		}
	}
}

func (p Program) launch(ctx context.Context, opts StartOptions) (*Process, error) {
	if err := p.Supported(); err != nil {
		return nil, err
	}
	lock, err := LockData(ctx, opts.Data)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := prepareRun(opts); err != nil {
		return nil, err
	}
	session, err := Connect(opts.Run)
	if err != nil {
		return nil, err
	}
	in := func(name string) string { return filepath.Join(opts.Run, name) }
	// A socket's path may have only 107 bytes, so it is given from the data directory, in which the server works.
	socket, _ := filepath.Rel(opts.Data, in(socketFile)) // Both are absolute.
	own := []string{
		"socket=" + socket, "pid_file=" + in("pid"), "init_file=" + in(scriptFile), "log_bin=" + in("binlog"), "relay_log=" + in("relay"),
		"tmpdir=" + opts.Run,
		// An applier passes over transactions that have its own server id, and this run may have to apply an earlier one's.
		fmt.Sprint("server_id=", stream.GuardID+1+mathrand.Uint32N(DisablerID-stream.GuardID-1)),
	}
	process := &Process{Session: session, opts: opts, exited: make(chan struct{})}
	process.said = words{log: opts.Log, news: make(chan struct{}, 1), diskFull: opts.DiskFull}
	session.kept = keptIn(opts.Data)
	cmd := p.command(context.WithoutCancel(ctx), opts.Data, defaultSettings(), Loose(session.kept), opts.Settings, guardedSettings(), own)
	cmd.Stderr, cmd.ExtraFiles, cmd.Env = &process.said, []*os.File{lock}, append(cmd.Env, opts.Env...)
	ended := func(why error) {
		process.ended = process.said.explain(cmp.Or(why, errShutDown))
		close(process.exited)
	}
	if err := child.Start(cmd, nil, ended); err != nil {
		session.Close()
		return nil, err
	}
	process.process = cmd.Process
	return process, nil
}

var errShutDown = errors.New("it was shut down")

// LockData waits until no earlier server has the directory. A server inherits the lock, and one whose guard was killed may still be dying.
func LockData(ctx context.Context, data string) (*os.File, error) {
	const patience = 10 * time.Second
	dir, err := os.Open(data)
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if err != nil {
		return nil, err
	}
	for began := time.Now(); unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil; {
		if !sched.Rest(ctx, 10*time.Millisecond) || time.Since(began) > patience {
			return nil, errors.Join(fmt.Errorf("another server still runs on %s", data), dir.Close())
		}
	}
	return dir, nil
}

// RunsOn reports whether a server has a data directory.
func RunsOn(data string) bool {
	dir, err := os.Open(data)
	if err != nil {
		return false
	}
	defer dir.Close()
	return unix.Flock(int(dir.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil
}

func prepareRun(opts StartOptions) error {
	// Without its file the server takes a new UUID, so it can't give out a GTID that a lost transaction has had.
	if err := errors.Join(os.RemoveAll(opts.Run), os.RemoveAll(filepath.Join(opts.Data, UUIDFile))); err != nil {
		return err
	}
	// Adopted data may have the component validate_password, which asks for every kind of character.
	secret := "aZ9-" + rand.Text()
	client := fmt.Sprintf(clientHead+"socket=%q\n", secret, filepath.Join(opts.Run, doorFile))
	return errors.Join(os.Mkdir(opts.Run, 0o700),
		os.WriteFile(filepath.Join(opts.Run, scriptFile), []byte(guardStatements(secret)+takeZone+";\n"), 0o600),
		os.WriteFile(filepath.Join(opts.Run, clientFile), []byte(client), 0o600))
}

const clientHead = "[client]\nuser=" + GuardUser + "\npassword=%s\n"

func (p *Process) awaitAnswer(ctx context.Context, patience time.Duration, advanced func()) error {
	const every = 200 * time.Millisecond
	var work uint64
	for still := time.Duration(0); still < patience; {
		limited, cancel := context.WithTimeout(ctx, 5*every)
		err := p.db.PingContext(limited)
		if cancel(); err == nil {
			p.said.forget()
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-p.exited:
			return cmp.Or(p.Damage(), p.said.blameLocks(blameFiles(p.ended), false))
		case <-p.News():
		case <-time.After(every):
			still += every
		}
		if now := p.work(); now != work || p.DiskStalled() {
			work, still = now, 0
			advanced()
		}
	}
	return p.said.blameLocks(fmt.Errorf("its start has stood still for %v", patience), true)
}

// work is a count that rises while the server reads, writes or computes. Its idle threads take far longer than any patience to add to it.
func (p *Process) work() uint64 {
	const ticksPerStep = 50
	process, _ := procfs.NewProc(p.PID()) // One that has gone shows no work.
	transfers, _ := process.IO()
	stat, _ := process.Stat()
	return transfers.ReadBytes + transfers.WChar + uint64(stat.UTime+stat.STime)/ticksPerStep
}

// News is signalled when the server has logged something that a probe should look into.
func (p *Process) News() <-chan struct{} { return p.said.news }

// Exited is closed once the server has gone.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// LastWords says why it exited, once it has.
func (p *Process) LastWords() error { return cmp.Or(p.Damage(), p.ended) }

// Damage is ErrDamaged if the server has logged that its files are wrong.
func (p *Process) Damage() error { return p.said.damaged() }

// AwaitsRoom reports whether the server has found no room for its binlog or its relay log. It tries again only once a minute.
func (p *Process) AwaitsRoom() bool { return p.said.awaitsRoom.Load() }

// BranchesFound returns at least as many prepared XA transactions as the server's recovery has found, if it has said that.
// That is not known if an earlier recovery may have found more.
func (p *Process) BranchesFound(ctx context.Context) (_ int, known bool) {
	// Its words may still be on their way, or an operator may have had them suppressed.
	const patience = time.Second
	for began := time.Now(); ; {
		if branches, ended := p.said.recovery(); ended {
			return branches, !p.second
		}
		if !sched.Rest(ctx, time.Millisecond) || time.Since(began) > patience {
			return 0, false
		}
	}
}

// Kill returns once the server has gone.
func (p *Process) Kill() {
	_ = p.process.Kill() // It may have exited.
	<-p.exited
}

// WhileFrozen keeps every thread of the server stopped during some work, so that its files are as a crash would leave them.
func (p *Process) WhileFrozen(ctx context.Context, work func() error) error {
	p.frozen.Lock()
	defer p.frozen.Unlock()
	if err := p.process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	for !p.stopped() && sched.Rest(ctx, time.Millisecond) {
		continue
	}
	err := ctx.Err()
	if err == nil {
		err = work()
	}
	if err == nil && !p.stopped() {
		err = errors.New("something woke the server while it had to stand still")
	}
	return errors.Join(err, p.process.Signal(syscall.SIGCONT))
}

// Unfrozen keeps WhileFrozen from overlapping with some work.
func (p *Process) Unfrozen(work func() error) error {
	p.frozen.RLock()
	defer p.frozen.RUnlock()
	return work()
}

func (p *Process) stopped() bool {
	threads, _ := procfs.AllThreads(p.PID()) // One that has gone writes nothing either.
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State != "T" && stat.State != "Z" {
			return false
		}
	}
	return true
}

// Format returns the first event of the server's binlog, as the guard sends it in the role of a source.
func (p *Process) Format(ctx context.Context) (binlog.Event, error) {
	at, err := p.BinlogEnd(ctx)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(filepath.Join(p.opts.Run, at.File))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return binlog.ReadFormat(file, stream.GuardID)
}

// BinlogEndsAt looks at the file alone. One that the server has left ends with the name of the next, and so not with a transaction.
func (p *Process) BinlogEndsAt(end binlog.Position) bool {
	var file unix.Stat_t
	return unix.Stat(p.opts.Run+"/"+end.File, &file) == nil && file.Size == int64(end.Offset)
}

// PID implements child.Server.
func (p *Process) PID() int { return p.process.Pid }

// Processes implements child.Server. It is one process, with a thread for each session.
func (p *Process) Processes() (own, clients []int) {
	threads, _ := procfs.AllThreads(p.PID()) // One that has gone has none.
	for _, thread := range threads {
		if name, _ := thread.Comm(); name == "connection" {
			clients = append(clients, thread.PID)
		}
	}
	return []int{p.PID()}, clients
}

// AwaitsGuard implements child.Server. No probe needs anything of the guard's.
func (p *Process) AwaitsGuard() bool { return false }

// DiskStalled implements child.Server.
func (p *Process) DiskStalled() bool { return p.opts.DiskStalled != nil && p.opts.DiskStalled() }

// Tasks implements child.Crowded. It lists all threads, and so need not read their names.
func (p *Process) Tasks() (ids []int) {
	threads, _ := procfs.AllThreads(p.PID()) // One that has gone has none.
	for _, thread := range threads {
		ids = append(ids, thread.PID)
	}
	return ids
}

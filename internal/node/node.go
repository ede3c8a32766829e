package node

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"cellmend/internal/cpu"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
)

const (
	// emptyFor is how long a node waits for a replica once it has none. A restart comes well within that.
	emptyFor = 5 * time.Second
	// longWait is the wait for a processor from which the node tells its host that it is crowded.
	longWait = 50 * time.Millisecond
	// orderTimeout bounds the wait for an order after the greeting.
	orderTimeout = 10 * time.Second
)

// Options say what a node runs.
type Options struct {
	Path Path
	// Engine is called for each run, and so for several at once.
	Engine replica.Engine
	// Hooks gives those of each run. It may wait, until its context ends.
	Hooks func(context.Context, replica.Launch) (replica.Hooks, error)
}

type node struct {
	Options
	key     string
	life    context.Context
	end     context.CancelFunc
	backlog cpu.Backlog
	pulses  replica.Pulses
	links   links
	census  census
	running sync.WaitGroup

	mu sync.Mutex
	// runs has each run by its launch file, until nothing is left of it. A replica's lock excludes only other processes.
	runs map[string]*run
	// callers counts the connections, each of which may yet start a run.
	callers int
	empty   *time.Timer
}

// Serve makes this process a node, until ctx ends or it has had no replica for a while.
func Serve(ctx context.Context, opts Options) error {
	n := &node{Options: opts, key: rand.Text(), runs: map[string]*run{}}
	n.life, n.end = context.WithCancel(ctx)
	defer n.end()
	listener, err := n.open()
	if err != nil {
		return err
	}
	defer n.Path.remove()
	defer n.links.close()
	defer n.running.Wait()
	context.AfterFunc(n.life, func() { listener.Close() })
	runtime.SetDefaultGOMAXPROCS()
	sched.CalmMonitor()
	n.running.Go(func() { sched.GovernShared(n.life) })
	n.running.Go(func() {
		n.backlog.Watch(n.life, func(wait time.Duration) {
			if wait > longWait {
				n.Path.noteCrowd()
			}
		})
	})
	n.empty = time.AfterFunc(emptyFor, n.endIfEmpty)
	for n.life.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			sched.Rest(n.life, 10*time.Millisecond) // It is ending, or is out of files for now.
			continue
		}
		n.change(func() { n.callers++ })
		n.running.Go(func() {
			defer n.change(func() { n.callers-- })
			defer conn.Close()
			n.attend(conn)
		})
	}
	return nil
}

func (n *node) open() (listener *net.UnixListener, err error) {
	crash, err := os.OpenFile(n.Path.crashFile(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	defer crash.Close()
	// With this setting the report of a crash names the replica whose goroutine it was.
	err = errors.Join(os.Setenv("GODEBUG", os.Getenv("GODEBUG")+",tracebacklabels=1"),
		debug.SetCrashOutput(crash, debug.CrashOptions{}), os.WriteFile(n.Path.keyFile(), []byte(n.key), 0o600))
	if err != nil {
		return nil, err
	}
	err = n.Path.withSocket(func(name string) (err error) {
		if listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: name}); err == nil {
			listener.SetUnlinkOnClose(false) // That name is about to lose its meaning.
			err = os.Chmod(name, 0o600)
		}
		return err
	})
	return listener, err
}

// change edits the fields under mu, and begins the wait of an empty node anew.
func (n *node) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if edit(); len(n.runs)+n.callers == 0 {
		n.empty.Reset(emptyFor)
	}
}

func (n *node) endIfEmpty() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.runs)+n.callers == 0 {
		n.end()
	}
}

// attend carries out one order.
func (n *node) attend(conn net.Conn) {
	var o order
	replies := json.NewEncoder(conn)
	if n.life.Err() != nil || conn.SetDeadline(time.Now().Add(orderTimeout)) != nil || replies.Encode(reply{}) != nil ||
		json.NewDecoder(io.LimitReader(conn, maxOrderBytes)).Decode(&o) != nil || conn.SetDeadline(time.Time{}) != nil {
		return
	}
	var err error
	switch {
	case subtle.ConstantTimeCompare([]byte(o.Key), []byte(n.key)) != 1:
		err = errors.New("the order does not have the node's key")
	case o.Kill:
		n.kill(o)
	default:
		wanted, hungUp := context.WithCancel(n.life)
		defer hungUp()
		n.running.Go(func() {
			_, _ = io.Copy(io.Discard, conn) // Any end of the connection will do.
			hungUp()
		})
		err = n.start(wanted, o)
	}
	var answer reply
	if err != nil {
		answer.Error = err.Error()
	}
	_ = replies.Encode(answer) // A host that has gone goes by the lock when it is back.
}

func (n *node) kill(o order) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if r := n.runs[o.Launch]; r != nil && r.began == o.Began {
		r.stop(replica.ErrKilled)
	}
}

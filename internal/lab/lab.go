// Package lab runs a whole fleet as real processes, and breaks it on request.
//
// Each lab has a supervisor: a process that starts the stores, hosts, agents
// and gateways, restarts only the hosts, and injects the faults of the table in
// Actions. A Lab is a handle on it, through a socket that only the lab's own
// user can reach. No fault is ever reported to an agent, and one that could not
// be injected is an error.
//
// Every process of a lab carries a mark in its environment. A sweeper, which
// waits for the supervisor to end in any way, kills whatever has that mark.
//
// On several machines each runs a supervisor for its own share of the same
// layout. They never talk to each other.
package lab

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"

	"cellmend/internal/config"
	"cellmend/internal/console/web"
)

// ErrNotRunning means that a directory has no lab that is up.
var ErrNotRunning = errors.New("no lab is running there")

// runFile, in a lab's directory, holds its run.
const runFile = "run.json"

// run is how a lab was started.
type run struct {
	Options
	// Runtime is a private directory on a tmpfs, for sockets, rules and witnesses.
	Runtime string
	PID     int
}

func (r run) socket() string { return filepath.Join(r.Runtime, "supervisor.sock") }

func (r run) program(name string) string { return filepath.Join(r.Programs, name) }

// configDir holds the layout, the configuration and the certificates.
func (r run) configDir() string {
	if r.Prepared != "" {
		return r.Prepared
	}
	return r.Dir
}

func (r run) configPath() string { return filepath.Join(r.configDir(), configFile) }

// Lab is a handle on a running lab. It is safe for concurrent use.
type Lab struct {
	run        run
	layout     *layout
	config     *config.Config
	password   string
	supervisor *rpc.Client
	// lifeline ends a lab that is not detached when it closes, as it does when this process ends.
	lifeline *os.File
}

// Attach returns a handle on the lab that runs in dir.
func Attach(dir string) (*Lab, error) {
	l := new(Lab)
	err := readJSON(filepath.Join(dir, runFile), &l.run)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err == nil {
		l.supervisor, err = rpc.Dial("unix", l.run.socket())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w: start one with `cellmend lab up --dir %[1]s`", dir, ErrNotRunning)
	}
	if l.layout, l.config, err = loadLayout(l.run.configDir()); err == nil {
		l.password, err = l.config.Password()
	}
	if err != nil {
		l.supervisor.Close()
		return nil, err
	}
	return l, nil
}

// Close lets go of the lab. One that this process started without Detach then ends.
func (l *Lab) Close() {
	l.supervisor.Close()
	if l.lifeline != nil {
		l.lifeline.Close()
	}
}

// Down ends the lab, and returns once its processes are gone. Its directory stays.
func (l *Lab) Down() error {
	defer l.Close()
	return l.run.down()
}

// Wait returns when the lab has ended, or ctx has.
func (l *Lab) Wait(ctx context.Context) {
	_ = l.call(ctx, "Wait", struct{}{}, new(struct{})) // it returns only by failing
}

// Dir is the lab's directory.
func (l *Lab) Dir() string { return l.run.Dir }

// Programs is the directory of the programs that it runs.
func (l *Lab) Programs() string { return l.run.Programs }

// ConfigPath is the fleet's configuration file, for the operator commands.
func (l *Lab) ConfigPath() string { return l.run.configPath() }

// Config is the fleet's configuration. It must not be changed.
func (l *Lab) Config() *config.Config { return l.config }

// Topology is the fleet as it was asked for, with its engine filled in.
func (l *Lab) Topology() Topology { return l.layout.Topology }

// Password is that of the database ports.
func (l *Lab) Password() string { return l.password }

// Shards lists the shards in the order of their slots.
func (l *Lab) Shards() []Shard { return l.layout.Topology.Shards() }

// Isolated reports whether the lab has a network of its own.
func (l *Lab) Isolated() bool { return l.run.Isolated }

// Cells lists the cells that have a process on this machine.
func (l *Lab) Cells() []string {
	var cells []string
	for _, p := range l.layout.Parts {
		if p.Machine == l.run.Machine && (len(cells) == 0 || cells[len(cells)-1] != p.Cell) {
			cells = append(cells, p.Cell)
		}
	}
	return cells
}

// Dashboard is the address of the first agent's dashboard, with a viewer's token.
func (l *Lab) Dashboard() (string, error) {
	token, err := l.config.ViewerToken()
	return fmt.Sprintf("%s/?token=%s", web.URL(l.config.Cells[0].Agents[0].HTTP), token), err
}

// ClientIP is the address that a client must call from to be cut off along
// with a cell. It is the zero Addr where the machine's own address does that.
func (l *Lab) ClientIP(cell string) netip.Addr {
	var address string
	if len(l.layout.Machines) > 0 {
		address = l.layout.Machines[l.run.Machine]
	}
	for _, p := range l.layout.Parts {
		if p.Kind == Client && p.Cell == cell {
			address = p.Address
		}
	}
	if ip, err := netip.ParseAddr(address); err == nil && ip.IsLoopback() {
		return ip
	}
	return netip.Addr{}
}

// Command returns an operator command, such as "switchover", "s0001", aimed at this lab.
func (l *Lab) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, l.run.program("cellmend"), args...)
	cmd.Env = append(os.Environ(), "CELLMEND_CONFIG="+l.ConfigPath())
	return cmd
}

// Processes lists the processes that the selectors pick, or with none, all.
//
// A selector is the name of a process, a cell or a shard, a kind, or "fleet".
// After a slash, a kind or "all" narrows a cell, a host or the fleet, and
// "primary" or "follower" narrows any set of replicas by their role now.
func (l *Lab) Processes(ctx context.Context, selectors ...string) ([]Process, error) {
	return ask[[]Process](ctx, l, "Processes", selectors)
}

// Goroutines returns how many a process has, or 0 if it can't say.
func (l *Lab) Goroutines(p Process) int {
	if p.Frozen {
		return 0
	}
	return l.run.control().Goroutines(p.Name)
}

// Inject returns once the fault has taken effect.
func (l *Lab) Inject(ctx context.Context, fault Fault) (Injection, error) {
	return ask[Injection](ctx, l, "Inject", fault)
}

// Undo ends a fault, and starts again what it killed. An ID of 0 does nothing.
func (l *Lab) Undo(ctx context.Context, id uint64) (Undone, error) {
	return ask[Undone](ctx, l, "Undo", id)
}

// Caught counts the requests that a standing Hold, Late or Repeat has caught so far.
func (l *Lab) Caught(ctx context.Context, id uint64) (int, error) {
	return ask[int](ctx, l, "Caught", id)
}

func ask[Answer any](ctx context.Context, l *Lab, method string, request any) (Answer, error) {
	answer := new(Answer)
	if err := l.call(ctx, method, request, answer); err != nil {
		return *new(Answer), err
	}
	return *answer, nil
}

func (l *Lab) call(ctx context.Context, method string, request, answer any) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case call := <-l.supervisor.Go(serviceName+"."+method, request, answer, make(chan *rpc.Call, 1)).Done:
		if _, refused := errors.AsType[rpc.ServerError](call.Error); call.Error != nil && !refused {
			return fmt.Errorf("%s: %w: %w", l.run.Dir, ErrNotRunning, call.Error)
		}
		return call.Error
	}
}

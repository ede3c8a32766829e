package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/cpu"
	"cellmend/internal/host"
	"cellmend/internal/node"
	"cellmend/internal/replica"
)

// Sharing says which replicas share a process, which is then a node. With the zero value each has its own.
type Sharing struct {
	// Guards is the most replicas in a node.
	Guards int
	// Alone names the shards whose replicas never share one.
	Alone []string
	// Addr, if set, is the address of every replica's API, and one node then has them all. Only a packed lab sets it.
	Addr string
}

const (
	// noNodesFor is how long an engine's replicas start alone after its program has failed to become a node.
	noNodesFor  = time.Minute
	maxNodesLog = 2 << 20
)

// nodes starts replicas in nodes. It adds them only to those that this run of the host has started, so that a new program,
// configuration or environment reaches each replica at its next start, as it does one that is alone. Other nodes go on until
// they are empty, and their replicas' seats lead to them.
type nodes struct {
	Sharing
	layout host.Layout
	log    *slog.Logger

	mu   sync.Mutex
	open []*openNode
	// failed is when each engine's program last failed to become a node.
	failed map[string]time.Time
}

// openNode is a node that may take more replicas.
type openNode struct {
	path   node.Path
	pid    int
	engine string
	// files are the programs that it was started from, by path.
	files map[string]os.FileInfo
	// shards has the shard of each replica that was last started in it.
	shards map[string]string
	ended  chan struct{}
}

// errAlone means that a replica is to have a process to itself.
var errAlone = errors.New("it is not for a node")

// start runs a replica whose launch file has been written.
func (n *nodes) start(r *api.Registration, command []string) error {
	id := r.GetMember().GetId()
	witness := n.layout.WitnessPath(id)
	seat := node.ReadSeat(witness)
	if seat.Taken {
		seat.Settle(id)
		_ = seat.Write(witness) // At worst it is settled twice.
	}
	n.forget(id)
	if n.Addr == "" && (n.Guards < 2 || slices.Contains(n.Alone, r.GetShard())) {
		return errAlone
	}
	if node.WasHot(witness) {
		seat.Banish("it is hot")
	}
	if n.Addr == "" && seat.Alone() {
		n.log.Info("a replica gets a process to itself", "replica", id, "why", seat.Why)
		return errAlone
	}
	var passed *openNode
	for range 2 {
		chosen, err := n.choose(r, command, passed)
		if err != nil {
			return err
		}
		seat.Node, seat.PID, seat.Began, seat.Taken = chosen.path, chosen.pid, node.SinceBoot(), true
		if seat.Write(witness) != nil && n.Addr == "" {
			n.forget(id)
			break
		}
		if err = seat.Start(n.layout.LaunchFile(id), n.Guards, startTimeout); err == nil {
			return nil
		}
		// With this the node no longer takes the lock. If it has already, the replica is running there after all.
		given := seat
		seat.PID, seat.Began, seat.Taken = 0, 0, false
		_ = seat.Write(witness) // At worst it gets a strike.
		if owner, _ := replica.Pid(n.layout.Dir(id)); given.In(owner) {
			return given.Write(witness)
		}
		n.forget(id)
		if passed = chosen; !errors.Is(err, node.ErrAbsent) || n.Addr != "" {
			return fmt.Errorf("%s did not start: %w", id, err)
		}
	}
	return errAlone
}

// forget frees a replica's place.
func (n *nodes) forget(id string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, open := range n.open {
		delete(open.shards, id)
	}
}

// choose gives a replica a place in the first node that has room and no other member of its shard, or else in a new one.
func (n *nodes) choose(r *api.Registration, command []string, passed *openNode) (*openNode, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open = slices.DeleteFunc(n.open, (*openNode).outdated)
	i := slices.IndexFunc(n.open, func(open *openNode) bool {
		return open.engine == r.GetEngine() && (n.Addr != "" || open != passed && open.fits(r.GetShard(), n.Guards))
	})
	if i < 0 {
		if n.Addr == "" && time.Since(n.failed[r.GetEngine()]) < noNodesFor {
			return nil, errAlone
		}
		added, err := n.add(r.GetEngine(), command)
		if err != nil {
			n.failed[r.GetEngine()] = time.Now()
			n.log.Warn("replicas start alone for now, since no node could be started", "engine", r.GetEngine(), "error", err)
			return nil, errAlone
		}
		i, n.open = len(n.open), append(n.open, added)
	}
	n.open[i].shards[r.GetMember().GetId()] = r.GetShard()
	return n.open[i], nil
}

func (o *openNode) fits(shard string, most int) bool {
	for _, other := range o.shards {
		if other == shard {
			return false
		}
	}
	return len(o.shards) < most && cpu.State(o.pid) != "T"
}

// outdated reports whether the node has ended, or its program has been replaced.
func (o *openNode) outdated() bool {
	for path, was := range o.files {
		if now, err := os.Stat(path); err != nil || !os.SameFile(was, now) || !now.ModTime().Equal(was.ModTime()) {
			return true
		}
	}
	return len(o.ended) > 0 || !o.path.RunsAs(o.pid)
}

// NodesLog takes the output of a host's nodes, such as the report of a crash. Their replicas have logs of their own.
func NodesLog(layout host.Layout) string { return filepath.Join(layout.Data, "nodes.log") }

// add starts a node, and returns once that takes orders.
func (n *nodes) add(engine string, command []string) (*openNode, error) {
	node.Sweep(n.layout.Witness)
	log, err := os.OpenFile(NodesLog(n.layout), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	if info, err := log.Stat(); err == nil && info.Size() > maxNodesLog {
		_ = log.Truncate(0) // It only grows further.
	}
	added := &openNode{path: node.NewPath(n.layout.Witness), engine: engine, files: map[string]os.FileInfo{}, shards: map[string]string{}, ended: make(chan struct{}, 1)}
	program, err := config.FindProgram(command[0])
	if err != nil {
		return nil, err
	}
	added.noteFile(program)
	child := exec.Command(program, slices.Concat(command[1:], []string{"--" + node.Flag, string(added.path)})...)
	child.Stdout, child.Stderr, child.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	if err := child.Start(); err != nil {
		return nil, err
	}
	added.pid = child.Process.Pid
	cpu.PlaceShared(added.pid)
	go func() {
		_ = child.Wait() // Its replicas' locks and seats say all that matters.
		added.ended <- struct{}{}
	}()
	poll(startTimeout, func() bool { return len(added.ended) > 0 || added.path.Holder() != 0 })
	// A wrapper that stays as the program's parent would leave the host with the wrong process.
	if added.path.Holder() != added.pid {
		_ = syscall.Kill(-added.pid, syscall.SIGKILL) // It may have exited.
		return nil, fmt.Errorf("%s did not become a node: see %s", program, log.Name())
	}
	if running, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", added.pid)); err == nil {
		added.noteFile(running)
	}
	return added, nil
}

func (o *openNode) noteFile(path string) {
	if info, err := os.Stat(path); err == nil {
		o.files[path] = info
	}
}

package lab

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/internal/host/daemon"
	"cellmend/internal/lab/inject"
	"cellmend/internal/replica"
)

// hostRestartDelay is how long a host stays down, as under a service manager.
const hostRestartDelay = 200 * time.Millisecond

// pid returns the process that p runs in, or 0.
func (s *supervisor) pid(p *part) int {
	if p.Kind != Replica || !p.Local {
		return int(p.child.Load())
	}
	pid, _ := replica.Pid(p.files.Dir(p.Name)) // one that was just retired has none
	return pid
}

func (s *supervisor) isFrozen(p *part) bool {
	return p.frozen.Load() != 0 && p.frozen.Load() == s.runOf(p)
}

// isStopped reports whether p is frozen with its whole process, which then takes no order.
func (s *supervisor) isStopped(p *part) bool { return p.nodeStopped.Load() && s.isFrozen(p) }

// tree returns the processes of parts. A replica's server goes with it.
func (s *supervisor) tree(parts []*part) []int {
	var pids, parents []int
	for _, p := range parts {
		switch pid := s.pid(p); {
		case pid == 0:
		case p.Kind == Replica && s.layout.Topology.hasServers():
			parents = append(parents, pid)
		default:
			pids = append(pids, pid)
		}
	}
	slices.Sort(pids)
	slices.Sort(parents)
	return append(slices.Compact(pids), withDescendants(slices.Compact(parents)...)...)
}

func (s *supervisor) command(p *part) []string {
	identity := []string{"--config", s.configPathOf(p), "--name", p.Name}
	switch p.Kind {
	case Agent:
		s.mu.Lock()
		defer s.mu.Unlock()
		return slices.Concat(s.agentCommand, identity)
	case Gateway:
		return s.gatewayCommand(p)
	case Host:
		command := []string{s.program("cellmend"), "host"}
		return slices.Concat(command, identity, []string{"--data-dir", p.files.Data, "--witness-dir", p.files.Witness})
	default:
		return slices.Concat([]string{s.program("cellmend"), "store"}, identity, []string{"--data-dir", p.DataDir})
	}
}

// markOf is in the environment of a host and of all that it starts, and of no other process.
func (s *supervisor) markOf(host *part) string { return daemon.StolenEnv + "=" + s.stolenPath(host) }

// launch starts a part, unless it runs already.
func (s *supervisor) launch(p *part) error {
	s.starting.RLock()
	defer s.starting.RUnlock()
	if s.life.Err() != nil {
		return errors.New("the lab is ending")
	}
	p.launching.Lock()
	defer p.launching.Unlock()
	switch {
	case s.pid(p) != 0, s.outsideFleet(p):
		return nil
	case p.Kind == Replica:
		// The host may start it at the same moment, and only one can win.
		if err := s.onCoresOf(p.host, func() error { return daemon.Spawn(s.configOf(p.host), p.files, p.Name) }); err != nil && s.pid(p) == 0 {
			return fmt.Errorf("start %s: %w", p.Name, err)
		}
		return nil
	}
	log, err := openLog(s.Dir, p.Name)
	if err != nil {
		return err
	}
	defer log.Close()
	command := s.installed(p, s.command(p))
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Dir = log, log, s.Dir
	if p.sharedAddr != "" {
		cmd.Env = append(cmd.Environ(), daemon.SharedAddrEnv+"="+p.sharedAddr)
	}
	if p.Kind == Host {
		share := float64(runtime.GOMAXPROCS(0)) / float64(len(s.roster.local(Host)))
		if own := s.layout.Topology.CoresPerHost; own > 0 {
			share = float64(own)
		}
		cmd.Env = append(cmd.Environ(), fmt.Sprint(daemon.ProcessorsEnv, "=", share), s.markOf(p))
	}
	if guards := s.layout.Topology.GuardsPerNode; p.Kind == Host && guards != 0 {
		cmd.Env = append(cmd.Environ(), fmt.Sprint(daemon.GuardsEnv, "=", guards))
	}
	if p.Kind == Host && s.layout.shortOfPorts() {
		cmd.Env = append(cmd.Environ(), daemon.LendPortsEnv+"=1")
	}
	// A frozen process is woken and hung up if its process group is orphaned.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := s.onCoresOf(p, cmd.Start); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.child.Store(int64(cmd.Process.Pid))
	go s.await(p, cmd)
	return nil
}

func (s *supervisor) await(p *part, cmd *exec.Cmd) {
	err := cmd.Wait()
	p.exit.Store(cmd.ProcessState)
	p.child.CompareAndSwap(int64(cmd.Process.Pid), 0)
	if s.life.Err() != nil {
		return
	}
	fmt.Fprintf(os.Stderr, "%s %s ended: %v\n", time.Now().Format(time.RFC3339Nano), p.Name, err)
	if p.Kind != Host {
		return
	}
	if time.Sleep(hostRestartDelay); p.keptDown.Load() == 0 {
		if err := s.launch(p); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
	}
}

// stop kills parts all at once, and returns when they are gone.
func (s *supervisor) stop(parts []*part) error {
	processes, lodgers := s.split(parts)
	pids := s.tree(processes)
	var ending errgroup.Group
	ending.Go(func() error { return s.killLodgers(lodgers) })
	err := killAll(pids...)
	for _, p := range processes {
		if pid := p.child.Load(); slices.Contains(pids, int(pid)) {
			p.child.CompareAndSwap(pid, 0)
		}
	}
	return errors.Join(err, ending.Wait())
}

// pause freezes parts all at once, and returns when none of them can run. A guard that shares a node only loses its turn.
func (s *supervisor) pause(parts []*part) error {
	processes, lodgers := s.split(parts)
	pids := slices.Concat(s.tree(processes), s.serversOf(lodgers))
	err := errors.Join(send(syscall.SIGSTOP, pids...), s.order(lodgers, inject.Freeze))
	for _, p := range lodgers {
		p.nodeStopped.Store(s.isStopped(p))
	}
	for _, p := range processes {
		p.nodeStopped.Store(true)
	}
	for _, p := range parts {
		p.frozen.Store(s.runOf(p))
	}
	return errors.Join(err, each(pids, awaitStop))
}

// resume wakes the whole of a node that is stopped.
func (s *supervisor) resume(parts []*part) error {
	lodgers := filter(parts, func(p *part) bool { _, shared := s.seat(p); return shared && s.isFrozen(p) })
	lodging := setOf(lodgers)
	processes := filter(parts, func(p *part) bool { _, shared := s.seat(p); return !shared || lodging[p] && s.isStopped(p) })
	for _, p := range parts {
		p.frozen.Store(0)
	}
	return errors.Join(send(syscall.SIGCONT, slices.Concat(s.tree(processes), s.serversOf(lodgers))...), s.order(lodgers, inject.Thaw))
}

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

	"cellmend/internal/host/daemon"
	"cellmend/internal/lab/inject"
	"cellmend/internal/replica"
)

// hostRestartDelay is how long a host stays down, as under a service manager.
const hostRestartDelay = 200 * time.Millisecond

func (s *supervisor) packed(p *part) bool { return p.Kind == Replica && s.layout.Topology.Packed }

// processOf returns the part whose process p runs in.
func (s *supervisor) processOf(p *part) *part {
	if s.packed(p) {
		return p.host
	}
	return p
}

// pid returns the process that p runs in, or 0. A packed replica in it may be down.
func (s *supervisor) pid(p *part) int {
	if p = s.processOf(p); p.Kind != Replica || !p.Local {
		return int(p.child.Load())
	}
	pid, _ := replica.Pid(p.files.Dir(p.Name)) // one that was just retired has none
	return pid
}

// pidsOf returns pid, made exact for the packed replicas among parts.
func (s *supervisor) pidsOf(parts []*part) func(*part) int {
	if !s.layout.Topology.Packed {
		return s.pid
	}
	running := map[*part][]string{}
	for _, p := range ofKind(parts, Replica) {
		if _, asked := running[p.host]; !asked && s.pid(p) != 0 && !s.isFrozen(p.host) {
			reply, _ := s.control().Send(p.Host, inject.Order{Verb: inject.List}) // a host that is starting runs none
			running[p.host] = reply.Running
		}
	}
	return func(p *part) int {
		if names, asked := running[p.host]; asked {
			if _, runs := slices.BinarySearch(names, p.Name); !runs {
				return 0
			}
		}
		return s.pid(p)
	}
}

func (s *supervisor) isFrozen(p *part) bool {
	frozen := func(p *part) bool { return p.frozen.Load() != 0 && int(p.frozen.Load()) == s.pid(p) }
	return frozen(p) || frozen(s.processOf(p))
}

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
	if len(parents) > 0 {
		pids = append(pids, withDescendants(parents...)...)
	}
	return pids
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
		if s.layout.Topology.Packed {
			command = []string{s.program("cellmend"), "lab", "packed-host"}
		}
		return slices.Concat(command, identity, []string{"--data-dir", p.files.Data, "--witness-dir", p.files.Witness})
	default:
		return slices.Concat([]string{s.program("cellmend"), "store"}, identity, []string{"--data-dir", p.DataDir})
	}
}

// launch starts a part, unless it runs already.
func (s *supervisor) launch(p *part) error {
	s.starting.RLock()
	defer s.starting.RUnlock()
	if s.life.Err() != nil {
		return errors.New("the lab is ending")
	}
	if s.packed(p) {
		return s.order(p, inject.Start)
	}
	p.launching.Lock()
	defer p.launching.Unlock()
	switch {
	case s.pid(p) != 0, s.outsideFleet(p):
		return nil
	case p.Kind == Replica:
		// The host may start it at the same moment, and only one can win.
		if err := daemon.Spawn(s.configOf(p.host), p.files, p.Name); err != nil && s.pid(p) == 0 {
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
	if p.Kind == Host && s.layout.Topology.Packed {
		// Many runtimes that each take every core spend their time spinning, and
		// an idle replica's cost is largely that of scanning its stacks.
		threads := max(2, 2*runtime.NumCPU()/len(s.roster.local(Host)))
		cmd.Env = append([]string{fmt.Sprint("GOMAXPROCS=", threads), "GOGC=200"}, os.Environ()...)
	}
	if p.Kind == Host {
		share := float64(runtime.GOMAXPROCS(0)) / float64(len(s.roster.local(Host)))
		cmd.Env = append(cmd.Environ(), fmt.Sprint(daemon.ProcessorsEnv, "=", share))
	}
	if p.Kind == Host && s.layout.shortOfPorts() {
		cmd.Env = append(cmd.Environ(), daemon.LendPortsEnv+"=1")
	}
	// A frozen process is woken and hung up if its process group is orphaned.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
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

// order sends a packed replica's host a verb about it.
func (s *supervisor) order(p *part, verb inject.Verb) error {
	if s.isFrozen(p.host) {
		return fmt.Errorf("%s is packed into %s, which is frozen", p.Name, p.Host)
	}
	_, err := s.control().Send(p.Host, inject.Order{Verb: verb, Target: p.Name})
	return err
}

// split parts the packed replicas from the processes. It leaves out a packed
// replica whose host is among them, or is down.
func (s *supervisor) split(parts []*part) (processes, packed []*part) {
	processes = filter(parts, func(p *part) bool { return !s.packed(p) })
	return processes, filter(parts, func(p *part) bool {
		return s.packed(p) && s.pid(p) != 0 && !slices.Contains(processes, p.host)
	})
}

// stop kills parts all at once, and returns when they are gone.
func (s *supervisor) stop(parts []*part) error {
	processes, packed := s.split(parts)
	pids := s.tree(processes)
	err := killAll(pids...)
	for _, p := range processes {
		if pid := p.child.Load(); slices.Contains(pids, int(pid)) {
			p.child.CompareAndSwap(pid, 0)
		}
	}
	return errors.Join(err, each(packed, func(p *part) error {
		p.frozen.Store(0)
		return s.order(p, inject.Kill)
	}))
}

// pause freezes parts all at once, and returns when none of them can run.
func (s *supervisor) pause(parts []*part) error {
	processes, packed := s.split(parts)
	pids := s.tree(processes)
	err := errors.Join(send(syscall.SIGSTOP, pids...), each(packed, func(p *part) error { return s.order(p, inject.Freeze) }))
	for _, p := range slices.Concat(processes, packed) {
		p.frozen.Store(int64(s.pid(p)))
	}
	return errors.Join(err, each(pids, awaitStop))
}

func (s *supervisor) resume(parts []*part) error {
	processes, packed := s.split(parts)
	for _, p := range parts {
		p.frozen.Store(0)
	}
	return errors.Join(send(syscall.SIGCONT, s.tree(processes)...), each(packed, func(p *part) error { return s.order(p, inject.Thaw) }))
}

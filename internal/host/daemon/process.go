package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/cpu"
	"cellmend/internal/disk"
	"cellmend/internal/engine/kind"
	"cellmend/internal/host"
	"cellmend/internal/node"
	"cellmend/internal/replica"
)

const (
	startTimeout = 30 * time.Second
	killTimeout  = 5 * time.Second
	// replicaThreads keeps a replica's runtime small where hundreds share a
	// machine. With one, requests would wait behind each sync.
	replicaThreads = "2"
)

// processes runs each replica as a process, or in a node. A replica runs
// if its directory is locked, whichever run of the host started it.
type processes struct {
	*machine
	config *config.Config
	// weigh, if set, gives a new process its share of the processors.
	weigh func(child *os.Process, engine kind.Kind, repairs bool)
	// nodes is nil for a start by hand.
	nodes *nodes
}

// putBehind puts a new replica behind the control plane, but never behind its own server.
// A start that is a repair goes before the machine's other work, so that replica first has a head start.
func putBehind(child *os.Process, engine kind.Kind, repairs bool) {
	switch {
	case repairs && cpu.HeadStart(child):
	case engine.ManySessions:
		cpu.PutThreadsBehind(child.Pid)
	default:
		cpu.PutBehind(child.Pid)
	}
}

func (p processes) Start(r *api.Registration) (err error) {
	p.sched.Outside(func() { err = p.spawn(r, replica.StartedByHostEnv+"=1") })
	return err
}

func (p processes) Kill(id string) (err error) {
	p.sched.Outside(func() {
		if err = Kill(p.layout, id); err == nil {
			replica.DropProgress(p.layout.WitnessPath(id))
			p.nodes.forget(id)
		}
	})
	return err
}

func (p processes) Running(id string) (uptime time.Duration, running bool) {
	p.sched.Outside(func() {
		pid, err := pid(p.layout, id)
		if running = pid != 0 || err != nil; running {
			if seat := node.ReadSeat(p.layout.WitnessPath(id)); seat.In(pid) {
				uptime = seat.Age()
			} else {
				uptime = age(pid)
			}
		}
	})
	return uptime, running
}

// Spawn starts a placed replica with no token, as an administrator might.
func Spawn(cfg *config.Config, layout host.Layout, id string) error {
	r, err := onDisk(func(fs disk.FS) (*api.Registration, error) { return host.Placement(fs, layout, id) })
	if r == nil {
		return cmp.Or(err, fmt.Errorf("%s holds no replica %s", layout.Data, id))
	}
	return processes{&machine{layout: layout}, cfg, nil, nil}.spawn(r)
}

func (p processes) spawn(r *api.Registration, env ...string) error {
	cfg, layout := p.config, p.layout
	id, command := r.GetMember().GetId(), cfg.Engines[r.GetEngine()].Command
	if len(command) == 0 {
		return fmt.Errorf("the configuration has no engine %q", r.GetEngine())
	}
	program, err := config.FindProgram(command[0])
	if err != nil {
		return err
	}
	// Without the file, each question about the new process would search all of the machine's, and slow its start.
	if err := replica.MakeLockFile(layout.Dir(id)); err != nil {
		return err
	}
	launch := LaunchOf(cfg, layout, r)
	launch.SharesAddr = p.nodes != nil && p.nodes.Addr != ""
	if err := launch.Write(layout.LaunchFile(id)); err != nil {
		return err
	}
	p.exits.Delete(id)
	replica.DropProgress(layout.WitnessPath(id))
	if p.nodes != nil {
		if err := p.nodes.start(r, command); !errors.Is(err, errAlone) {
			return err
		}
	}
	log, err := replica.OpenLog(layout.Dir(id))
	if err != nil {
		return err
	}
	defer log.Close()
	logged, _ := log.Seek(0, io.SeekEnd) // at worst an earlier run's words are taken for this one's
	child := exec.Command(program, slices.Concat(command[1:], []string{"--launch", layout.LaunchFile(id)})...)
	child.Stdout, child.Stderr = log, log
	child.Env = slices.Concat([]string{"GOMAXPROCS=" + replicaThreads}, os.Environ(), env)
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := child.Start(); err != nil {
		return err
	}
	if p.weigh != nil {
		p.weigh(child.Process, kind.Running(command), logged > 0 || r.GetReplaces() != "") // only a new shard's replica has neither a log nor a forerunner
	}
	exited := make(chan string, 1)
	go func() {
		_ = child.Wait() // its state says more
		exit := joinWords(child.ProcessState.String(), lastWords(layout.LogFile(id), logged))
		// The end of a run that was killed may be heard of after the next has begun.
		if running, _ := replica.Pid(layout.Dir(id)); running == 0 {
			p.exits.Store(id, exit)
		}
		exited <- exit
	}()
	locked := func() bool { pid, _ := replica.Pid(layout.Dir(id)); return pid != 0 }
	poll(startTimeout, func() bool { return len(exited) > 0 || locked() })
	if locked() {
		return nil
	}
	_ = child.Process.Kill() // it may have exited
	return fmt.Errorf("%s did not start (%s): see %s", id, <-exited, log.Name())
}

// stopPatience is how long StopReplicas lets replicas end by themselves. A database may have much to write out.
const stopPatience = 2 * time.Minute

// StopReplicas ends a host's replicas with no token, as an administrator might, and
// returns how many were running. It asks them all first, and kills those that stay.
func StopReplicas(layout host.Layout) (stopped int, err error) {
	if _, err := os.Stat(layout.Data); err != nil {
		return 0, err
	}
	placed, err := Placed(layout)
	var ending sync.WaitGroup
	failures := make([]error, len(placed))
	for i, r := range placed {
		id := r.GetMember().GetId()
		if pid, _ := pid(layout, id); pid != 0 {
			stopped++
		}
		ending.Go(func() { failures[i] = end(layout, id, stopPatience) })
	}
	ending.Wait()
	return stopped, errors.Join(err, errors.Join(failures...))
}

// Kill ends a replica with no token. It ends the whole of a node only if the replica can't be ended by itself.
func Kill(layout host.Layout, id string) error { return end(layout, id, 0) }

// end kills a replica's process, once that has been asked to end and has had so long to.
func end(layout host.Layout, id string, patience time.Duration) error {
	owner, err := pid(layout, id)
	if owner == 0 {
		return err
	}
	// The handle names one process for good. If that pid holds the lock after
	// the handle is taken, it has not been reused.
	process, err := os.FindProcess(owner)
	if err != nil {
		return err
	}
	defer process.Release() //nolint:errcheck // it can't fail on Linux
	gone := func() bool { now, err := pid(layout, id); return err == nil && now != owner }
	if gone() {
		return nil
	}
	if patience > 0 && process.Signal(syscall.SIGTERM) == nil && process.Signal(syscall.SIGCONT) == nil && poll(patience, gone) {
		return nil
	}
	if seat := node.ReadSeat(layout.WitnessPath(id)); patience == 0 && seat.In(owner) {
		if ended, err := killInNode(layout, id, seat, gone, cpu.Of); ended || err != nil {
			return err
		}
	}
	if err := process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	if !poll(killTimeout, gone) {
		return fmt.Errorf("process %d was killed, and has not ended after %v", owner, killTimeout)
	}
	return nil
}

// poll asks often at first, and adds about a quarter to the time that it takes.
func poll(timeout time.Duration, done func() bool) bool {
	for start := time.Now(); !done(); time.Sleep(min(time.Millisecond+time.Since(start)/4, 50*time.Millisecond)) {
		if time.Since(start) > timeout {
			return false
		}
	}
	return true
}

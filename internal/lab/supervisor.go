package lab

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"cellmend/internal/config"
	"cellmend/internal/lab/inject"
	"cellmend/internal/loopback"
)

// tmpfs outlives a process but not the machine, as a witness must.
const tmpfs = "/dev/shm"

// supervisor owns a lab's processes on one machine.
type supervisor struct {
	run
	// life ends when the lab does.
	life   context.Context
	layout *layout
	config *config.Config
	roster *roster
	probe  *Probe
	stores *stores
	// stepped is set once the parts no longer start from the programs in MadeBy.
	stepped atomic.Bool

	// starting is held for reading while a process is started, so that none
	// starts after the lab's end has been seen with it held for writing.
	starting sync.RWMutex

	// freezes are those that stand or are landing. freezing guards them, and is held while one ends.
	freezing sync.Mutex
	freezes  []*strike

	mu       sync.Mutex
	lastID   uint64
	standing map[uint64]*strike
	// agentCommand is what an agent is started as.
	agentCommand []string
}

// Supervise is the supervisor's main function. It reads its Options from
// lifeline and reports on its start. It ends the lab when ctx ends, or when
// lifeline closes with nothing more sent.
func Supervise(ctx context.Context, lifeline io.Reader, report io.Writer) error {
	s := &supervisor{standing: map[uint64]*strike{}}
	input := bufio.NewReader(lifeline)
	line, err := input.ReadBytes('\n')
	if err := errors.Join(err, json.Unmarshal(line, &s.Options)); err != nil {
		return fmt.Errorf("only `cellmend lab up` runs this command: %w", err)
	}
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // a reader that has gone must not cut the clean-up short
	life, end := context.WithCancel(ctx)
	defer end()
	s.life = life
	go func() {
		if _, err := input.ReadByte(); err != nil {
			end()
		}
	}()
	var reporting sync.Mutex
	tell := func(n notice) {
		reporting.Lock()
		defer reporting.Unlock()
		_ = json.NewEncoder(report).Encode(n) // the caller may have gone
	}
	s.Progress = func(stage string) { tell(notice{Progress: stage}) }
	if err = s.serve(end, func() { tell(notice{Ready: true}) }); err != nil {
		tell(notice{Error: err.Error()})
	}
	return err
}

func (s *supervisor) serve(end, ready func()) (err error) {
	if s.Runtime, err = os.MkdirTemp(tmpfs, runtimePrefix); err != nil {
		return fmt.Errorf("a lab keeps its witnesses on the tmpfs at %s: %w", tmpfs, err)
	}
	s.PID = os.Getpid()
	dismiss, err := s.startSweeper()
	if err != nil {
		return errors.Join(err, os.Remove(s.Runtime))
	}
	defer func() {
		s.starting.Lock()
		end()
		s.starting.Unlock()
		if s.roster != nil {
			// An agent that outlived some replicas by a moment would begin to repair them.
			err = errors.Join(err, s.stop(s.roster.local(Agent)))
		}
		err = errors.Join(err, s.sweep())
		dismiss()
	}()
	if s.Isolated {
		if err := errors.Join(raiseLoopback(), s.firewall().check()); err != nil {
			return err
		}
	}
	if s.Prepared == "" {
		claim, err := s.prepare()
		if err != nil {
			return err
		}
		defer claim.Close()
	}
	if err := s.open(); err != nil {
		return err
	}
	if err := s.listen(); err != nil {
		return err
	}
	if err := s.bringUp(); err != nil {
		return err
	}
	ready()
	<-s.life.Done()
	return nil
}

// prepare lays the lab out in a range of loopback addresses, which the caller closes.
func (s *supervisor) prepare() (*loopback.Range, error) {
	claim, err := loopback.Claim()
	if err != nil {
		return nil, err
	}
	l, err := newLayout(s.Topology, nil, claim.N)
	if err == nil {
		err = l.save(s.Dir)
	}
	if err != nil {
		return nil, errors.Join(err, claim.Close())
	}
	return claim, nil
}

func (s *supervisor) open() (err error) {
	if s.layout, s.config, err = loadLayout(s.configDir()); err != nil {
		return err
	}
	s.agentCommand = []string{s.program("cellmend"), "agent"}
	s.roster = newRoster(s.run, s.layout)
	if s.probe, err = newProbe(s.config); err != nil {
		return err
	}
	if s.stores, err = openStores(s.config); err != nil {
		return err
	}
	// The replicas that a fault starts inherit the mark from here. The kernel
	// shows only a process's first environment, so a sweep spares this one.
	return errors.Join(
		os.Setenv(inject.Env, string(s.control())),
		os.Mkdir(string(s.control()), 0o700),
		os.MkdirAll(s.DataDir, 0o755))
}

func (s *supervisor) listen() error {
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, service{s}); err != nil {
		return err
	}
	listener, err := net.Listen("unix", s.socket())
	if err != nil {
		return err
	}
	go server.Accept(listener)
	return writeJSON(filepath.Join(s.Dir, runFile), s.run)
}

func (s *supervisor) firewall() firewall { return firewall{filepath.Base(s.Runtime)} }

const serviceName = "Lab"

// service is all that a supervisor can be asked, in the form that net/rpc takes.
type service struct{ s *supervisor }

// Processes serves Lab.Processes.
func (v service) Processes(selectors []string, answer *[]Process) (err error) {
	*answer, err = v.s.processes(selectors)
	return err
}

// Inject serves Lab.Inject.
func (v service) Inject(fault Fault, answer *Injection) (err error) {
	*answer, err = v.s.inject(fault)
	return err
}

// Undo serves Lab.Undo.
func (v service) Undo(id uint64, answer *Undone) (err error) {
	*answer, err = v.s.undo(id)
	return err
}

// Caught serves Lab.Caught.
func (v service) Caught(id uint64, answer *int) (err error) {
	*answer, err = v.s.caught(id)
	return err
}

// Wait serves Lab.Wait: the caller sees the connection close as the supervisor exits.
func (v service) Wait(struct{}, *struct{}) error { select {} }

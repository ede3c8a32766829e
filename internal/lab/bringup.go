package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"cellmend/api"
	"cellmend/internal/plan"
	"cellmend/internal/sched"
)

// patience is how long a stage of a start may take. One that waits on the whole fleet gets more for each replica.
const (
	patience           = 90 * time.Second
	patiencePerReplica = 10 * time.Millisecond
)

// shareFile, in the data directory of a lab on several machines, holds its share.
const shareFile = "share.json"

// share says whose data a machine has.
type share struct {
	Layout  string
	Machine int
	// Replicas is the whole fleet's, once all have been placed.
	Replicas []*api.Registration
}

// claimData returns the fleet's replicas if this machine has been up before. It
// fails if the data directory is another lab's, or another machine's.
func (s *supervisor) claimData() ([]*api.Registration, error) {
	if s.Prepared == "" {
		return nil, nil
	}
	var found share
	err := readJSON(filepath.Join(s.DataDir, shareFile), &found)
	if errors.Is(err, os.ErrNotExist) {
		return nil, s.saveShare(nil)
	}
	if err == nil && (found.Layout != s.layout.ID || found.Machine != s.Machine) {
		err = fmt.Errorf("%s holds the data of another lab, or of another of its machines: remove it, or choose another directory", s.DataDir)
	}
	return found.Replicas, err
}

// saveShare is durable, since it is read after a loss of power.
func (s *supervisor) saveShare(replicas []*api.Registration) error {
	if err := writeJSON(filepath.Join(s.DataDir, shareFile), share{s.layout.ID, s.Machine, replicas}); err != nil {
		return err
	}
	dir, err := os.Open(s.DataDir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// bringUp starts this machine's share of the fleet, and waits until it is healthy.
func (s *supervisor) bringUp() error {
	known, err := s.claimData()
	if err != nil {
		return err
	}
	if len(known) > 0 {
		s.roster.learn(known)
		return errors.Join(s.chooseAgents(), each(s.roster.local(processKinds()...), s.launch))
	}
	ctx, fail := context.WithCancelCause(s.life)
	defer fail(nil)
	parts := slices.DeleteFunc(s.roster.local(GlobalStore, CellStore, Host, Agent), s.outsideFleet)
	s.Progress(fmt.Sprintf("starting %d stores, hosts and agents", len(parts)))
	if err := each(parts, s.launch); err != nil {
		return err
	}
	go s.watchStart(ctx, parts, fail)
	for _, stage := range []func(context.Context) error{s.awaitStores, s.apply, s.learnFleet, s.awaitReplicas, s.startGateways, s.awaitAgents} {
		if err := stage(ctx); err != nil {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return err
		}
	}
	fail(nil)
	return errors.Join(s.stepUp(), s.swapAgents())
}

// watchStart fails the start as soon as one of its processes ends, with that one's last words.
func (s *supervisor) watchStart(ctx context.Context, parts []*part, fail func(error)) {
	for sched.Rest(ctx, hostRestartDelay/4) {
		for _, p := range parts {
			if s.pid(p) == 0 {
				fail(ended(p))
			}
		}
	}
}

func ended(p *part) error {
	log, _ := os.ReadFile(p.Log) // its path is given either way
	log = bytes.TrimSpace(log)
	return fmt.Errorf("%s ended as the lab started (%v): %s (see %s)", p.Name, p.exit.Load(), log[bytes.LastIndexByte(log, '\n')+1:], p.Log)
}

// Retry calls try, with jittered pauses, until it succeeds. After limit it returns the last error.
func Retry(ctx context.Context, limit, every time.Duration, try func() error) error {
	deadline := time.Now().Add(limit)
	for {
		if err := try(); err == nil || time.Now().After(deadline) || !sched.Rest(ctx, every/2+rand.N(every)) {
			return err
		}
	}
}

// fleetPatience is for a stage that waits on the whole fleet.
func (s *supervisor) fleetPatience() time.Duration {
	return patience + time.Duration(s.layout.Topology.Replicas())*patiencePerReplica
}

// awaitStores returns once each store with a member on this machine takes writes.
func (s *supervisor) awaitStores(ctx context.Context) error {
	return each(firstMembers(s.roster.local(GlobalStore, CellStore)), func(p *part) error { return s.stores.await(ctx, p) })
}

func (s *supervisor) apply(ctx context.Context) error {
	if s.Machine != 0 {
		return nil
	}
	s.Progress(fmt.Sprintf("placing %d replicas of %d shards", s.layout.Topology.Replicas(), len(s.layout.Topology.Shards())))
	if s.From != "" {
		return s.applyFrom(ctx)
	}
	place := func() error {
		_, err := plan.Apply(ctx, s.config, s.layout.Fleet, plan.Options{})
		return err
	}
	if s.Prepared == "" {
		return place()
	}
	return Retry(ctx, patience, time.Second, place) // other machines may start late
}

// awaitReplicas returns once each of this machine's replicas serves or streams. It waits for as long as more of them come to.
func (s *supervisor) awaitReplicas(ctx context.Context) error {
	replicas := local(s.roster.allReplicas())
	if want := s.layout.Topology.Replicas(); s.Prepared == "" && len(replicas) != want {
		return fmt.Errorf("the hosts have %d replicas, and the topology has %d", len(replicas), want)
	}
	s.Progress(fmt.Sprintf("waiting for %d replicas", len(replicas)))
	var ready atomic.Uint64
	ctx, cancel := sched.WhileAdvancing(ctx, s.fleetPatience(), ready.Load)
	defer cancel()
	go func() {
		for sched.Rest(ctx, 2*time.Second) {
			s.Progress(fmt.Sprintf("at least %d of %d replicas are ready", ready.Load(), len(replicas)))
		}
	}()
	return each(replicas, func(p *part) error {
		defer ready.Add(1)
		return s.awaitHealthy(ctx, p)
	})
}

// awaitHealthy leaves a request with the replica, so that waiting costs the fleet next to nothing.
func (s *supervisor) awaitHealthy(ctx context.Context, p *part) error {
	var last *api.Status
	for began := time.Now(); !takesClients(last); {
		wait, pause := time.Second, min(25*time.Millisecond+time.Since(began)/4, time.Second/2)
		if last.GetStreaming() { // all that it lacks may be an index, whose change is not pushed
			wait = pause
		}
		status, err := s.probe.Await(ctx, p.Process, last, wait)
		switch {
		case err == nil:
			last = status
		case sched.Rest(ctx, pause):
		case last == nil:
			return fmt.Errorf("%s never answered: see %s and the agents' logs", p.Name, p.Log)
		default:
			return fmt.Errorf("%s neither serves nor streams, with the status %v: see the agents' logs", p.Name, last)
		}
	}
	return nil
}

func (s *supervisor) awaitAgents(ctx context.Context) error {
	return each(s.roster.local(Agent), func(p *part) error {
		return Retry(ctx, patience, 10*time.Millisecond, func() error { return agentReady(ctx, p.Addr) })
	})
}

// chooseAgents makes agents start as the topology's own command from now on, if it has one.
func (s *supervisor) chooseAgents() error {
	command := slices.Clone(s.layout.Topology.AgentCommand)
	if len(command) == 0 {
		return nil
	}
	var err error
	command[0], err = s.find(command[0])
	s.mu.Lock()
	defer s.mu.Unlock()
	s.agentCommand = command
	return err
}

// swapAgents puts the topology's own command in the agents' place. The real
// agents bring the fleet up first, so that every controller starts from the same state.
func (s *supervisor) swapAgents() error {
	if err := s.chooseAgents(); err != nil || len(s.layout.Topology.AgentCommand) == 0 {
		return err
	}
	s.Progress("replacing the agents with " + strings.Join(s.layout.Topology.AgentCommand, " "))
	return each(s.roster.local(Agent), func(p *part) error {
		pid := s.pid(p)
		if err := errors.Join(send(syscall.SIGTERM, pid), awaitExit(pid, exitTimeout)); err != nil {
			return err
		}
		p.child.Store(0)
		return s.launch(p)
	})
}

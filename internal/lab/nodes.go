package lab

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/host/daemon"
	"cellmend/internal/lab/inject"
	"cellmend/internal/node"
)

// seat returns the Seat of a replica that runs in a node.
func (s *supervisor) seat(p *part) (seat node.Seat, shared bool) {
	if p.Kind != Replica || !p.Local {
		return seat, false
	}
	seat = node.ReadSeat(p.files.WitnessPath(p.Name))
	return seat, seat.PID != 0 && seat.In(s.pid(p))
}

// runOf tells a part's present run from its others, even within one node. It is 0 for a part that is down.
func (s *supervisor) runOf(p *part) int64 {
	if seat, shared := s.seat(p); shared {
		return int64(seat.Began)
	}
	return int64(s.pid(p))
}

// withNeighbours adds the replicas that share a node with any of parts.
func (s *supervisor) withNeighbours(parts []*part) []*part {
	all, seen := slices.Clone(parts), map[int]bool{}
	for _, p := range parts {
		if seat, shared := s.seat(p); shared && !seen[seat.PID] {
			seen[seat.PID] = true
			all = append(all, s.inNode(p.host, seat.PID)...)
		}
	}
	return distinct(all)
}

func (s *supervisor) inNode(h *part, pid int) []*part {
	return filter(s.roster.on(h), func(p *part) bool { return s.pid(p) == pid })
}

// split parts those whose whole process is meant from the replicas whose node has others, which are to be spared.
func (s *supervisor) split(parts []*part) (processes, lodgers []*part) {
	meant, whole := setOf(parts), map[int]bool{}
	for _, p := range parts {
		seat, shared := s.seat(p)
		if _, known := whole[seat.PID]; shared && !known {
			whole[seat.PID] = !slices.ContainsFunc(s.roster.on(p.host), func(other *part) bool { return !meant[other] && s.pid(other) == seat.PID })
		}
		if shared && !whole[seat.PID] {
			lodgers = append(lodgers, p)
		} else {
			processes = append(processes, p)
		}
	}
	return processes, lodgers
}

// serversOf returns the processes of some replicas' servers. Each child of a guard has a directory of its replica's as descriptor 3.
func (s *supervisor) serversOf(replicas []*part) (pids []int) {
	if !s.layout.Topology.hasServers() {
		return nil
	}
	children := map[int][]int{}
	for _, p := range replicas {
		guard := s.pid(p)
		if children[guard] == nil {
			children[guard] = childrenOf(guard)
		}
		for _, child := range children[guard] {
			if dir, _ := os.Readlink(procDir(child) + "/fd/3"); strings.Contains(dir, "/replicas/"+p.Name+"/") { // one that has gone has none
				pids = append(pids, withDescendants(child)...)
			}
		}
	}
	return pids
}

// killLodgers kills replicas that share a node. Their servers stop before their guards do, so that neither sees the other die.
func (s *supervisor) killLodgers(lodgers []*part) error {
	servers, seats := s.serversOf(lodgers), map[*part]node.Seat{}
	listed := ticksSinceBoot()
	for _, p := range lodgers {
		seats[p], _ = s.seat(p)
	}
	stopped := send(unix.SIGSTOP, servers...)
	_ = each(lodgers, func(p *part) error { // one that does not end is dealt with below
		if s.isStopped(p) {
			return daemon.Kill(p.files, p.Name)
		}
		return seats[p].Kill(p.files.LaunchFile(p.Name))
	})
	return errors.Join(stopped, killListed(listed, servers), each(lodgers, func(p *part) error {
		for began := time.Now(); s.runOf(p) == int64(seats[p].Began); time.Sleep(2 * time.Millisecond) {
			if time.Since(began) > dyingGrace {
				return daemon.Kill(p.files, p.Name)
			}
		}
		return nil
	}))
}

// order gives a verb to each replica's guard.
func (s *supervisor) order(replicas []*part, verb inject.Verb) error {
	return each(replicas, func(p *part) error {
		if _, err := s.tell(p, inject.Order{Verb: verb}); err != nil {
			return fmt.Errorf("%s: %w", p.Name, err)
		}
		return nil
	})
}

// onNodes returns an action that hits every replica in the targets' processes.
func onNodes(action func(*strike) error) func(*strike) error {
	return func(k *strike) error {
		k.targets = k.s.withNeighbours(k.targets)
		return action(k)
	}
}

func (k *strike) hangGuard() error {
	if err := k.needRunning(); err != nil {
		return err
	}
	hung := k.targets
	k.targets = k.s.withNeighbours(hung) // they end with it
	return k.s.order(hung, inject.Hang)
}

func (k *strike) crashGuard() error {
	if err := k.needRunning(); err != nil {
		return err
	}
	crashing := k.targets
	k.targets = k.s.withNeighbours(crashing)
	return each(crashing, func(p *part) error {
		pid := k.s.pid(p)
		if err := k.s.control().Post(p.Name, inject.Order{Verb: inject.Crash}); err != nil && k.s.pid(p) == pid && pid != 0 {
			return err
		}
		return awaitExit(pid, exitTimeout)
	})
}

func (s *supervisor) packed(p *part) bool { return p.Kind == Replica && s.layout.Topology.Packed }

package lab

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"cellmend/internal/lab/inject"
	"cellmend/internal/node"
)

// set connects to every target first, so that the changes land together.
func (k *strike) set() error {
	value := k.Value
	if k.Setting == "source" {
		if source := k.s.roster.find(value); source != nil {
			value = source.Addr
		}
	}
	begin := sync.OnceFunc(k.now)
	switch k.s.layout.Topology.Engine {
	case MySQL:
		return each(k.targets, func(p *part) error { return k.s.setMySQL(p, k.Setting, value) })
	case Postgres:
		return each(k.targets, func(p *part) error { return k.s.setPostgres(p, k.Setting, value, begin) })
	}
	if i := slices.IndexFunc(k.targets, k.s.isFrozen); i >= 0 {
		return fmt.Errorf("%s is frozen", k.targets[i].Name)
	}
	// Batches keep the connections within a process's limit on files.
	for batch := range slices.Chunk(k.targets, 4096) {
		if err := k.setAll(batch, value, begin); err != nil {
			return err
		}
	}
	return nil
}

func (k *strike) setAll(replicas []*part, value string, connected func()) error {
	var mu sync.Mutex
	sessions := map[*part]*session{}
	defer func() {
		for _, session := range sessions {
			session.Close()
		}
	}()
	err := each(replicas, func(p *part) error {
		session, err := k.s.probe.connect(k.s.life, p.Process)
		if err == nil {
			mu.Lock()
			sessions[p] = session
			mu.Unlock()
		}
		return err
	})
	if err != nil {
		return err
	}
	connected()
	return each(replicas, func(p *part) error {
		if _, err := sessions[p].do("CONFIG", "SET", k.Setting, value); err != nil {
			return fmt.Errorf("%s: %w", p.Name, err)
		}
		return nil
	})
}

// needRunning fails if this machine has targets, and all of them are down.
func (k *strike) needRunning() error {
	if len(k.targets) > 0 && !slices.ContainsFunc(k.targets, func(p *part) bool { return k.s.pid(p) != 0 }) {
		return fmt.Errorf("%s is not running", k.targets[0].Name)
	}
	k.now()
	return nil
}

// restartOnUndo starts all but the replicas when k ends. Those are for agents to start.
func (k *strike) restartOnUndo() {
	if parts := filter(k.targets, func(p *part) bool { return p.Kind != Replica }); len(parts) > 0 {
		k.onUndo(func() error {
			return each(filter(parts, func(p *part) bool { return p.keptDown.Load() == 0 }), k.s.launch)
		})
	}
}

func (k *strike) kill() error {
	if err := k.needRunning(); err != nil {
		return err
	}
	k.restartOnUndo()
	return k.s.stop(k.targets)
}

// keepOff keeps the lab from restarting the targets until k ends.
func (k *strike) keepOff() {
	k.restartOnUndo()
	k.keeps = setOf(k.targets)
	for _, p := range k.targets {
		p.keptDown.Add(1)
	}
	k.onUndo(func() error { return k.release(k.targets) })
}

// release lets those of parts start that k keeps down.
func (k *strike) release(parts []*part) error {
	k.mu.Lock()
	parts = filter(parts, func(p *part) bool { return k.keeps[p] })
	for _, p := range parts {
		delete(k.keeps, p)
		p.keptDown.Add(-1)
	}
	k.mu.Unlock()
	return k.dropRules(ofKind(parts, Replica))
}

func (k *strike) keepDown() error {
	k.keepOff()
	if err := k.addRule(ofKind(k.targets, Replica), inject.Rule{Effect: inject.FailStart}); err != nil {
		return err
	}
	k.now()
	return k.s.stop(k.targets)
}

func (k *strike) start() error {
	for _, other := range k.s.standingFaults() {
		if err := other.release(k.targets); err != nil {
			return err
		}
	}
	// A packed replica can run only in its host's node, so it is for agents to start.
	return each(filter(k.targets, func(p *part) bool { return !k.s.packed(p) }), k.s.launch)
}

func (k *strike) freeze() error {
	if err := k.needRunning(); err != nil {
		return err
	}
	k.froze = map[*part]int64{}
	for _, p := range k.targets {
		k.froze[p] = k.s.runOf(p)
	}
	k.s.freezing.Lock()
	k.s.freezes = append(k.s.freezes, k)
	k.s.freezing.Unlock()
	// What another freeze also holds, or is about to, stays frozen until that one ends.
	k.onUndo(func() error {
		k.s.freezing.Lock()
		defer k.s.freezing.Unlock()
		k.s.freezes = slices.DeleteFunc(k.s.freezes, func(other *strike) bool { return other == k })
		return k.s.resume(filter(k.targets, func(p *part) bool {
			return !slices.ContainsFunc(k.s.freezes, func(other *strike) bool { return other.froze[p] != 0 && other.froze[p] == k.s.runOf(p) })
		}))
	})
	return k.s.pause(k.targets)
}

func (k *strike) thaw() error { return k.s.resume(k.targets) }

// withReplicas adds each host's replicas.
func (s *supervisor) withReplicas(parts []*part) []*part {
	all := slices.Clone(parts)
	for _, h := range ofKind(parts, Host) {
		all = append(all, s.roster.on(h)...)
	}
	return distinct(all)
}

// powerLoss drops a running replica's unsynced data through its own process.
// One that is frozen or down keeps it, as if the kernel had written it back.
func (k *strike) powerLoss() error {
	k.targets = k.s.withReplicas(k.targets)
	replicas := ofKind(k.targets, Replica)
	k.keepOff()
	return k.whileNoneStarts(replicas, func() error {
		err := each(filter(replicas, func(p *part) bool { return k.s.pid(p) != 0 && !k.s.isStopped(p) }), func(p *part) error {
			_, err := k.s.tell(p, inject.Order{Verb: inject.CutPower})
			return err
		})
		return errors.Join(err, k.s.stop(k.targets), each(replicas, func(p *part) error {
			witness := p.files.WitnessPath(p.Name)
			return errors.Join(os.RemoveAll(witness), os.RemoveAll(node.SeatFile(witness)))
		}))
	})
}

// whileNoneStarts runs f while any new run of the replicas waits. An agent
// restarts a replica within milliseconds, which would otherwise race with f; and
// a start that failed, not waited, would make the agent back off.
func (k *strike) whileNoneStarts(replicas []*part, f func() error) error {
	wait := k.s.newStrike(Fault{})
	err := wait.addRule(replicas, inject.Rule{Effect: inject.DeferStart})
	if err == nil {
		k.now()
		err = f()
	}
	return errors.Join(err, wait.end())
}

package lab

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"cellmend/internal/lab/inject"
	"cellmend/internal/postgres"
)

// settingTimeout is how long a replica that has let the lab in may take to change a setting. The repair's
// clock runs from the login, so a replica that is slow to answer is judged by that clock, and not by this limit.
const settingTimeout = 30 * time.Second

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
		if err != nil {
			return fmt.Errorf("%w: %w", postgres.ErrNoSession, err)
		}
		mu.Lock()
		defer mu.Unlock()
		sessions[p] = session
		return nil
	})
	if err != nil {
		return err
	}
	connected()
	return each(replicas, func(p *part) error {
		err := sessions[p].SetDeadline(time.Now().Add(settingTimeout))
		if err == nil {
			_, err = sessions[p].do("CONFIG", "SET", k.Setting, value)
		}
		if err != nil {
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

// whileNoneStarts runs f while any new run of the replicas waits.
func (k *strike) whileNoneStarts(replicas []*part, f func() error) error {
	resume, err := k.deferStarts(replicas)
	if err == nil {
		k.now()
		err = f()
	}
	return errors.Join(err, resume())
}

// deferStarts makes any new run of the replicas wait until resume is called. An agent restarts a replica within milliseconds,
// and a start that failed would make it back off. A run reads its rules as it starts, so none needs to be told.
func (k *strike) deferStarts(replicas []*part) (resume func() error, err error) {
	id := k.s.newStrike(Fault{}).id
	edit := func(change func([]inject.Rule) []inject.Rule) error {
		return each(replicas, func(p *part) error { return k.s.writeRules(p, change) })
	}
	err = edit(func(rules []inject.Rule) []inject.Rule {
		return append(rules, inject.Rule{ID: id, Effect: inject.DeferStart})
	})
	return func() error { return edit(without(id)) }, err
}

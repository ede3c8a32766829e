package lab

import (
	"errors"
	"slices"
	"time"

	"cellmend/internal/lab/inject"
)

// How long a new process may take to listen for orders, and one that has hung up to end.
const (
	startupGrace = 3 * time.Second
	dyingGrace   = time.Second
)

// tell gives an order about p to the process that it runs in. One that is down
// needs none, since a new run reads its rules, and a frozen one gets it later.
func (s *supervisor) tell(p *part, order inject.Order) (inject.Outcome, error) {
	order.Target = p.Name
	for deadline := time.Now().Add(startupGrace); ; time.Sleep(5 * time.Millisecond) {
		var reply inject.Reply
		var err error
		before, pid := s.runOf(p), s.pid(p)
		if s.isStopped(p) {
			err = s.control().Post(p.Name, order)
		} else {
			reply, err = s.control().Send(p.Name, order)
		}
		if err == nil {
			return reply.Outcome, nil
		}
		// One that another fault is killing hangs up a moment before it is gone.
		ended := func() bool { return awaitExit(pid, dyingGrace) == nil || s.runOf(p) != before }
		switch now := s.runOf(p); {
		case now == 0:
			return reply.Outcome, nil
		case now == before && !errors.Is(err, inject.ErrDeaf) && !ended() || time.Now().After(deadline):
			return reply.Outcome, err
		}
	}
}

func (s *supervisor) writeRules(p *part, edit func([]inject.Rule) []inject.Rule) error {
	p.ruling.Lock()
	defer p.ruling.Unlock()
	p.rules = edit(p.rules)
	return s.control().SetRules(p.Name, p.rules)
}

// without is the edit that ends one fault's rules.
func without(id uint64) func([]inject.Rule) []inject.Rule {
	return func(rules []inject.Rule) []inject.Rule {
		return slices.DeleteFunc(rules, func(rule inject.Rule) bool { return rule.ID == id })
	}
}

// editRules changes a part's rules, and returns what the rule with this id did if that ends it.
func (s *supervisor) editRules(p *part, id uint64, edit func([]inject.Rule) []inject.Rule) (inject.Outcome, error) {
	if err := s.writeRules(p, edit); err != nil {
		return inject.Outcome{}, err
	}
	return s.tell(p, inject.Order{Verb: inject.Reload, Rule: id})
}

// addRules gives each part the rules that rulesFor returns, until k ends.
func (k *strike) addRules(parts []*part, rulesFor func(*part) []inject.Rule) error {
	k.onUndo(func() error { return k.dropRules(k.ruled) })
	return each(parts, func(p *part) error {
		added := rulesFor(p)
		if len(added) == 0 {
			return nil
		}
		for i := range added {
			added[i].ID = k.id
		}
		k.mu.Lock()
		k.ruled = append(k.ruled, p)
		k.mu.Unlock()
		_, err := k.s.editRules(p, 0, func(rules []inject.Rule) []inject.Rule { return append(rules, added...) })
		return err
	})
}

func (k *strike) addRule(parts []*part, rule inject.Rule) error {
	return k.addRules(parts, func(*part) []inject.Rule { return []inject.Rule{rule} })
}

func (k *strike) dropRules(parts []*part) error {
	return each(parts, func(p *part) error {
		outcome, err := k.s.editRules(p, k.id, without(k.id))
		k.mu.Lock()
		defer k.mu.Unlock()
		k.outcome.Caught += outcome.Caught
		k.outcome.Deliveries = append(k.outcome.Deliveries, outcome.Deliveries...)
		return err
	})
}

// ruled returns the action that is nothing but one rule on each target.
func ruled(effect inject.Effect) func(*strike) error {
	return func(k *strike) error {
		rule := inject.Rule{Effect: effect}
		if effect != inject.DiskStall {
			rule.Delay = k.Delay
		}
		return k.addRule(k.targets, rule)
	}
}

// catching returns the action that catches agents' changes on their way to the peers.
func catching(effect inject.Effect) func(*strike) error {
	return func(k *strike) error {
		peers, err := k.s.pick(k.Peers)
		if err != nil {
			return err
		}
		to := inject.Scope{Names: names(peers), Except: len(k.Peers) == 0}
		return k.addRule(k.targets, inject.Rule{Effect: effect, To: to, Method: k.Method, Count: k.Count, Delay: k.Delay})
	}
}

func names(parts []*part) []string {
	sorted := make([]string, len(parts))
	for i, p := range parts {
		sorted[i] = p.Name
	}
	slices.Sort(sorted)
	return sorted
}

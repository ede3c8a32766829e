package lab

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"cellmend/internal/lab/inject"
)

// strike is one Fault being injected, and then standing.
type strike struct {
	Fault
	s  *supervisor
	id uint64
	at time.Time
	// selected is the targets on every machine, and targets those on this one.
	selected, targets []*part

	mu sync.Mutex
	// undos end it, last first.
	undos []func() error
	// ruled is the parts that have a rule with its id.
	ruled   []*part
	outcome inject.Outcome
	// keeps is the parts that it still keeps down.
	keeps map[*part]bool
	// froze has the run of each part that it froze, and does not change once it is among the freezes.
	froze map[*part]int64
}

// now marks the moment of injection, for an action that had to prepare.
func (k *strike) now() { k.at = time.Now() }

func (k *strike) onUndo(undo func() error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.undos = append(k.undos, undo)
}

func (s *supervisor) newStrike(f Fault) *strike {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastID++
	return &strike{Fault: f, s: s, id: s.lastID}
}

func (s *supervisor) inject(f Fault) (Injection, error) {
	if err := f.Validate(); err != nil {
		return Injection{}, err
	}
	k := s.newStrike(f)
	if err := k.land(); err != nil {
		return Injection{}, fmt.Errorf("%s: %w", f.Action, errors.Join(err, k.end()))
	}
	injection := Injection{At: k.at}
	for _, p := range ofKind(k.targets, processKinds()...) {
		injection.Hit = append(injection.Hit, p.Name)
	}
	if len(k.undos) > 0 {
		injection.ID = k.id
		s.mu.Lock()
		s.standing[k.id] = k
		s.mu.Unlock()
	}
	fmt.Fprintf(os.Stderr, "%s fault %d: %s %v\n", k.at.Format(time.RFC3339Nano), k.id, f.Action, f.Targets)
	return injection, nil
}

func (k *strike) land() error {
	info, err := k.Action.Info()
	if err != nil {
		return err
	}
	if info.Kernel && !k.s.Isolated && !k.s.filtersMachine() {
		return errors.New("this lab may not use the packet filter: start it with --isolated, or on several machines as root")
	}
	picked, err := k.s.pick(k.Targets)
	if err != nil {
		return err
	}
	if k.selected = ofKind(picked, info.Kinds...); len(k.selected) == 0 {
		return fmt.Errorf("it applies to the kinds %v, and %q selects none", info.Kinds, k.Targets)
	}
	k.targets = local(k.selected)
	k.now()
	return info.inject(k)
}

func local(parts []*part) []*part { return filter(parts, func(p *part) bool { return p.Local }) }

func (k *strike) end() error {
	var errs []error
	for _, undo := range slices.Backward(k.undos) {
		errs = append(errs, undo())
	}
	return errors.Join(errs...)
}

func (s *supervisor) standingFault(id uint64, remove bool) (*strike, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	k := s.standing[id]
	if k == nil {
		return nil, fmt.Errorf("no fault %d is standing", id)
	}
	if remove {
		delete(s.standing, id)
	}
	return k, nil
}

func (s *supervisor) undo(id uint64) (Undone, error) {
	at := time.Now()
	if id == 0 {
		return Undone{At: at}, nil
	}
	k, err := s.standingFault(id, true)
	if err != nil {
		return Undone{}, err
	}
	fmt.Fprintf(os.Stderr, "%s fault %d undone\n", at.Format(time.RFC3339Nano), id)
	if err := k.end(); err != nil {
		return Undone{}, fmt.Errorf("undo %s: %w", k.Action, err)
	}
	return Undone{At: at, Caught: k.outcome.Caught, Deliveries: k.outcome.Deliveries}, nil
}

func (s *supervisor) caught(id uint64) (int, error) {
	k, err := s.standingFault(id, false)
	if err != nil {
		return 0, err
	}
	total := 0
	for _, p := range k.ruled {
		outcome, err := s.tell(p, inject.Order{Verb: inject.Report, Rule: id})
		if err != nil {
			return 0, err
		}
		total += outcome.Caught
	}
	return total, nil
}

// standingFaults lists them, newest first.
func (s *supervisor) standingFaults() []*strike {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Values(s.standing), func(a, b *strike) int { return cmp.Compare(b.id, a.id) })
}

func (k *strike) heal() error {
	wanted := setOf(k.selected)
	k.targets = nil
	var errs []error
	for _, other := range k.s.standingFaults() {
		if slices.ContainsFunc(other.selected, func(p *part) bool { return wanted[p] }) {
			_, err := k.s.undo(other.id)
			k.targets, errs = append(k.targets, other.targets...), append(errs, err)
		}
	}
	k.targets = distinct(k.targets)
	return errors.Join(errs...)
}

func setOf(parts []*part) map[*part]bool {
	set := make(map[*part]bool, len(parts))
	for _, p := range parts {
		set[p] = true
	}
	return set
}

package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/engine/kind"
)

// maxDeclaration bounds a group's declaration in bytes, since each shard's spec has a copy.
const maxDeclaration = 8 << 10

// checkBlocks returns the first error in what a group says of its databases, and the key that it is at.
func (g Group) checkBlocks(cfg *config.Config) (string, error) {
	given := g.Given()
	for _, name := range slices.Sorted(maps.Keys(given)) {
		if cfg.Kind(g.engine()).Name != name {
			return name, fmt.Errorf("its engine, %s, is not %s", g.engine(), kind.Named(name).Title)
		}
		if key, err := given[name].Check(g.Shards); err != nil {
			return name + "." + key, err
		}
		if size := given[name].Declaration(ShardName(1)).SizeVT(); size > maxDeclaration {
			return name, fmt.Errorf("the settings and rules take %d bytes, and the limit is %d", size, maxDeclaration)
		}
	}
	return "", nil
}

// declare gives the spec its declaration, and reports whether that is as it was. One that is new has no revision yet.
// A trial that was cut short is a change too, since its replica must be told how it ended.
func (d *draft) declare() (same bool) {
	wanted := new(api.Declaration)
	if block := d.group.Given()[d.block]; block != nil {
		wanted = block.Declaration(d.Spec.GetShard())
	}
	if same = wanted.Same(d.stored.GetDeclaration()) && d.stored.GetTrial() == nil; same {
		wanted = d.stored.GetDeclaration()
	}
	d.Spec.Declaration = wanted
	return same
}

// Tester tries a group's new declaration on one replica. Its methods are called without the turn.
type Tester interface {
	// Choose returns a follower of one of the shards that can be spared, which is the earlier one if that is among them.
	// It returns none if each shard is new, or down for its databases' failure, since there is then nothing to lose.
	Choose(shards []string, earlier string) (shard, replica string, err error)
	// Test returns nil once the replica has taken a revision, and has restarted well with it.
	Test(shard, replica string, revision uint64) error
	// AwaitUndone returns once the replica has taken a revision, and runs again.
	AwaitUndone(shard, replica string, revision uint64) error
}

// nextRevision is above any that a shard's replicas have. The time also puts it above those that the stores have lost.
func (a *applier) nextRevision(spec *api.Spec) uint64 {
	return max(spec.GetDeclaration().GetRevision()+1, spec.GetTrial().GetRevision()+1, uint64(max(a.sched.Wall().UnixMicro(), 0)))
}

// tryDeclarations tries each group's new declaration, and then gives the new ones their revisions.
func (a *applier) tryDeclarations(plan *Plan) error {
	changed := map[string][]*Shard{}
	for i := range plan.Shards {
		if s := &plan.Shards[i]; slices.Contains(s.Changes, s.block) && !s.Spec.GetDeclaration().Same(s.was.GetDeclaration()) {
			changed[s.Spec.GetGroup()] = append(changed[s.Spec.GetGroup()], s)
		}
	}
	for _, group := range slices.Sorted(maps.Keys(changed)) {
		if err := a.try(changed[group]); err != nil {
			return fmt.Errorf("group %s: %w", group, err)
		}
	}
	for _, s := range plan.Shards {
		if d := s.Spec.GetDeclaration(); d != nil && d.GetRevision() == 0 {
			d.Revision = a.nextRevision(s.was)
		}
	}
	return nil
}

func (a *applier) try(shards []*Shard) (err error) {
	if a.Tester == nil {
		return errors.New("a change to the settings of running servers must be tried first: use `cellmend apply`")
	}
	var names []string
	var earlier, name, replica string
	for _, s := range shards {
		names, earlier = append(names, s.Spec.GetShard()), cmp.Or(earlier, s.was.GetTrial().GetTrialOn())
	}
	if a.sched.Outside(func() { name, replica, err = a.Tester.Choose(names, earlier) }); err != nil || replica == "" {
		return err
	}
	s := shards[slices.Index(names, name)]
	revision, err := a.amend(s, a.edit.PutSpecs, func(next *api.Spec, revision uint64) {
		next.Trial = s.Spec.GetDeclaration().CloneVT()
		next.Trial.Revision, next.Trial.TrialOn = revision, replica
	})
	if err != nil {
		return err
	}
	var failure error
	if a.sched.Outside(func() { failure = a.Tester.Test(name, replica, revision) }); failure == nil {
		a.trials = append(a.trials, s)
		return nil
	}
	if err := a.undoTrial(s); err != nil {
		return fmt.Errorf("the new settings failed on %s: %w. No other replica of the group has them, but they may not be undone there yet: %w", replica, failure, err)
	}
	return fmt.Errorf("the new settings failed on %s: %w. They are undone there, and no other replica of the group had them", replica, failure)
}

// amend stores a change to a shard's old spec, so that nothing else in the plan takes effect.
func (a *applier) amend(s *Shard, put func([]*api.Spec) error, change func(next *api.Spec, revision uint64)) (revision uint64, err error) {
	next := s.was.CloneVT()
	next.Revision, revision = s.Spec.GetRevision(), a.nextRevision(next)
	change(next, revision)
	s.was, s.Spec.Revision = next, next.GetRevision()+1
	return revision, a.persist("writing the spec of "+next.GetShard(), func() error { return put([]*api.Spec{next}) })
}

func (a *applier) undoTrial(s *Shard) error {
	replica := s.was.GetTrial().GetTrialOn()
	// This rests on the one spec alone, so it is written even if another apply has changed others.
	revision, err := a.amend(s, a.admin.PutSpecs, func(next *api.Spec, revision uint64) {
		next.Trial, next.Declaration = nil, cmp.Or(next.GetDeclaration(), new(api.Declaration))
		next.Declaration.Revision = revision
	})
	if err == nil {
		a.sched.Outside(func() { err = a.Tester.AwaitUndone(s.Spec.GetShard(), replica, revision) })
	}
	return err
}

// undoTrials ends the trials that passed, in an apply that then failed. A failover could otherwise give
// a shard settings that were never applied. It returns the failure, with any of its own.
func (a *applier) undoTrials(failure error) error {
	for _, s := range a.trials {
		if err := a.undoTrial(s); err != nil {
			failure = fmt.Errorf("%w. A follower of %s may still have the new settings, so run apply again: %w", failure, s.Spec.GetShard(), err)
		}
	}
	return failure
}

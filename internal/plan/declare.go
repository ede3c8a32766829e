package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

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
		deaf := slices.IndexFunc(cfg.Gateways, func(gateway config.Gateway) bool { return !gateway.ClientCertificates })
		if deaf >= 0 && g.ClientCertificates() != nil {
			return name + ".client-certificates", fmt.Errorf("%s asks no client for a certificate, so these rules would refuse its clients: "+
				"give it `client-certificates: true` in the configuration, and restart it", cfg.Gateways[deaf].Name)
		}
		if size := given[name].Declaration(ShardName(1)).SizeVT(); size > maxDeclaration {
			return name, fmt.Errorf("the settings and rules take %d bytes, and the limit is %d", size, maxDeclaration)
		}
	}
	return "", nil
}

// readSecrets reads the files that the groups name, which are relative to the fleet file's path.
func (f File) readSecrets(source *config.Source, path string, cfg *config.Config) error {
	beside := func(name string) string {
		if filepath.IsAbs(name) {
			return name
		}
		return filepath.Join(filepath.Dir(path), name)
	}
	read := func(name string) (string, error) { return config.ReadSecret(beside(name)) }
	for i, g := range f.Groups {
		name := cfg.Kind(g.engine()).Name
		if certificates := g.ClientCertificates(); certificates != nil {
			if err := certificates.Read(func(file string) (string, error) { return config.ReadText(beside(file)) }, time.Now()); err != nil {
				return source.Errorf(fmt.Sprintf("groups[%d].%s.client-certificates", i, name), "group %s: %v", g.Name, err)
			}
		}
		if block, has := g.Given()[name].(kind.SecretReader); has {
			if key, err := block.ReadSecrets(cfg.Fleet, read); err != nil {
				return source.Errorf(fmt.Sprintf("groups[%d].%s.%s", i, name, key), "group %s: %v", g.Name, err)
			}
		}
	}
	return nil
}

// checkOverrides catches a misspelt shard, whose settings no server would get.
func (g Group) checkOverrides(shards []Shard) error {
	for _, block := range g.Given() { // there is one at most
		for _, name := range slices.Sorted(maps.Keys(block.Overridden())) {
			if !slices.ContainsFunc(shards, func(s Shard) bool { return s.Spec.GetShard() == name }) {
				return fmt.Errorf("group %s: overrides names %q, which is no shard of the group", g.Name, name)
			}
			if size := block.Declaration(name).SizeVT(); size > 2*maxDeclaration {
				return fmt.Errorf("group %s: with its overrides, %s takes %d bytes, and the limit is %d", g.Name, name, size, 2*maxDeclaration)
			}
		}
	}
	return nil
}

// declare gives the spec its declaration, and reports whether that is as it was. One that is new has no revision yet.
// A trial that was cut short is a change too, since its replica must be told how it ended.
func (d *draft) declare() (same bool) {
	wanted := new(api.Declaration)
	if block := d.group.Given()[d.block]; block != nil {
		wanted = block.Declaration(d.Spec.GetShard())
	}
	stored := d.stored.GetDeclaration()
	// A shard keeps its locale for good, even one that it has from its group's older shards.
	if d.record != nil {
		wanted.Locale = cmp.Or(wanted.GetLocale(), stored.GetLocale())
	} else {
		wanted.Locale = cmp.Or(wanted.GetLocale(), d.locales[string(d.group.Name)])
	}
	same = wanted.Same(stored) && wanted.GetObjects().EqualVT(stored.GetObjects())
	same = same && wanted.GetClientAuthority().EqualVT(stored.GetClientAuthority())
	if same = same && d.stored.GetTrial() == nil; same {
		wanted = stored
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

// Vetter judges a new declaration in a dry run. It is called without the turn.
type Vetter interface {
	// Vet asks one of some shards about the declaration that is given for it, and returns what a trial would be refused for.
	// With forNewShard, those shards only stand in for one that does not exist yet.
	Vet(declarations map[string]*api.Declaration, forNewShard bool) error
	// Objections asks likewise, also a shard that is held, and returns the answer as it is. It fails if none answers.
	Objections(declarations map[string]*api.Declaration) ([]string, error)
}

// needTrials returns the shards whose settings change. Those of a group that change alike are together, and share one trial.
func (p *Plan) needTrials() (sets [][]*Shard) {
	alike := map[string][]*Shard{}
	for i := range p.Shards {
		if s := &p.Shards[i]; slices.Contains(s.Changes, s.block) && !s.Spec.GetDeclaration().Same(s.was.GetDeclaration()) {
			key := s.Spec.GetGroup() + "\n" + strings.Join(s.settingDifferences(), "\n")
			alike[key] = append(alike[key], s)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(alike)) {
		sets = append(sets, alike[key])
	}
	return sets
}

// vetDeclarations is a dry run's stand-in for the trials. A new group's settings are put to a shard that has the same engine.
func (a *applier) vetDeclarations(plan *Plan) (err error) {
	vet := func(group string, declarations map[string]*api.Declaration, forNewShard bool) {
		if err == nil && a.Vetter != nil && len(declarations) > 0 {
			if a.sched.Outside(func() { err = a.Vetter.Vet(declarations, forNewShard) }); err != nil {
				err = fmt.Errorf("group %s: %w", group, err)
			}
		}
	}
	for _, shards := range plan.needTrials() {
		declarations := map[string]*api.Declaration{}
		for _, s := range shards {
			declarations[s.Spec.GetShard()] = s.Spec.GetDeclaration()
		}
		vet(shards[0].Spec.GetGroup(), declarations, false)
	}
	for i, s := range plan.Shards {
		firstOfGroup := i == 0 || plan.Shards[i-1].Spec.GetGroup() != s.Spec.GetGroup()
		if !firstOfGroup || s.record != nil || s.Spec.GetDeclaration().Same(nil) {
			continue
		}
		standIns := map[string]*api.Declaration{}
		for _, other := range plan.Shards {
			if other.record != nil && other.Spec.GetEngine() == s.Spec.GetEngine() {
				standIns[other.Spec.GetShard()] = s.Spec.GetDeclaration()
			}
		}
		vet(s.Spec.GetGroup(), standIns, true)
	}
	return err
}

// tryDeclarations tries each change of settings, and then gives the new declarations their revisions.
func (a *applier) tryDeclarations(plan *Plan) error {
	for _, shards := range plan.needTrials() {
		if err := a.try(shards); err != nil {
			return fmt.Errorf("group %s: %w", shards[0].Spec.GetGroup(), err)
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

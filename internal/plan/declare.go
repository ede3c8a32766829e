package plan

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/archivecmd"
	"cellmend/internal/config"
)

const (
	// shardMark stands for the shard's name in a setting's value.
	shardMark = "{shard}"
	// maxDeclaration bounds a group's settings and rules in bytes, since each shard's spec has a copy.
	maxDeclaration = 8 << 10
	// Redeclared is the change of a shard whose databases are to be different.
	Redeclared = "postgres"
)

// Postgres is what a group's PostgreSQL servers are to be like.
type Postgres struct {
	Settings map[string]string `yaml:"settings,omitempty"`
	// Access has the lines of pg_hba.conf.
	Access []string `yaml:"access,omitempty"`
	Locale string   `yaml:"locale,omitempty"`
}

// checkPostgres returns the first error, and the key that it is at. Whether a server takes a setting or a rule, only a trial shows.
func (g Group) checkPostgres(cfg *config.Config) (string, error) {
	p := g.Postgres
	if p == nil {
		return "", nil
	}
	if !cfg.Engines[g.engine()].IsPostgres() {
		return "postgres", fmt.Errorf("its engine, %s, is not PostgreSQL", g.engine())
	}
	oneLine := func(text string) bool { return !strings.ContainsAny(strings.TrimSpace(text), "\n\r\x00") }
	for _, name := range slices.Sorted(maps.Keys(p.Settings)) {
		switch key, value := "postgres.settings."+name, p.Settings[name]; {
		case !regexp.MustCompile(`^[a-z_][a-z0-9_.]*$`).MatchString(name) || strings.HasPrefix(name, "include"):
			return key, fmt.Errorf("%q is not the name of a setting", name)
		case !oneLine(value):
			return key, fmt.Errorf("the value of %s must be one line: fold a long one with >", name)
		case name == "archive_command" && strings.Contains(value, "%") && g.Shards > 1 && !strings.Contains(value, shardMark):
			return key, fmt.Errorf("each shard needs an archive of its own, so put %s in the command", shardMark)
		}
	}
	if method := archivecmd.Of(p.Settings); method.Check() != nil && !archivecmd.Trusted(p.Settings) {
		return "postgres.settings." + method.Setting, method.Check()
	}
	for i, line := range p.Access {
		kind, _, _ := strings.Cut(strings.Join(strings.Fields(line), " "), " ")
		if !oneLine(line) || !slices.Contains([]string{"host", "hostssl", "hostnossl"}, kind) {
			return fmt.Sprintf("postgres.access[%d]", i), errors.New("a rule is one line of pg_hba.conf that begins with host, hostssl or hostnossl")
		}
	}
	if !regexp.MustCompile(`^([A-Za-z][\w.@-]*)?$`).MatchString(p.Locale) {
		return "postgres.locale", fmt.Errorf("%q is not a locale such as en_US.UTF-8", p.Locale)
	}
	if size := p.declaration(ShardName(1)).SizeVT(); size > maxDeclaration {
		return "postgres", fmt.Errorf("the settings and rules take %d bytes, and the limit is %d", size, maxDeclaration)
	}
	return "", nil
}

func (p *Postgres) declaration(shard string) *api.Declaration {
	if p == nil {
		return new(api.Declaration)
	}
	d := &api.Declaration{Locale: p.Locale}
	for _, name := range slices.Sorted(maps.Keys(p.Settings)) {
		value := p.Settings[name]
		if strings.ContainsAny(value, "\r\n") { // a block's; spaces that are quoted are meant
			value = strings.TrimSpace(value)
		}
		d.Settings = append(d.Settings, name+"="+strings.ReplaceAll(value, shardMark, shard))
	}
	for _, line := range p.Access {
		d.Access = append(d.Access, strings.TrimSpace(line))
	}
	return d
}

// declare gives the spec its declaration, and reports whether that is as it was. One that is new has no revision yet.
// A trial that was cut short is a change too, since its replica must be told how it ended.
func (d *draft) declare() (same bool) {
	wanted := d.group.Postgres.declaration(d.Spec.GetShard())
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
		if s := &plan.Shards[i]; slices.Contains(s.Changes, Redeclared) && !s.Spec.GetDeclaration().Same(s.was.GetDeclaration()) {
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

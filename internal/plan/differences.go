package plan

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/clientcert"
)

// Difference is what changes alike in some shards of a group.
type Difference struct {
	Group  string   `json:"group"`
	Shards []string `json:"shards"`
	// Lines each name a value, with what it is and what it will be.
	Lines []string `json:"lines"`
}

// differences leaves out new shards, and the replicas that come and go, which a ShardSummary has.
func (p *Plan) differences() (all []Difference) {
	index := map[string]int{}
	for _, s := range p.Shards {
		if len(s.Changes) == 0 || s.was.GetRevision() == 0 {
			continue
		}
		lines := slices.Concat(differ(specValues(s.was), specValues(s.Spec)), s.settingDifferences(), s.objectDifferences())
		if len(lines) == 0 {
			continue
		}
		key := s.Spec.GetGroup() + "\n" + strings.Join(lines, "\n")
		if _, known := index[key]; !known {
			index[key], all = len(all), append(all, Difference{Group: s.Spec.GetGroup(), Lines: lines})
		}
		all[index[key]].Shards = append(all[index[key]].Shards, s.Spec.GetShard())
	}
	return all
}

func differ(was, now map[string]string) (lines []string) {
	names := slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(now))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if was[name] != now[name] {
			lines = append(lines, fmt.Sprintf("%s: %s -> %s", name, cmp.Or(was[name], "(none)"), cmp.Or(now[name], "(none)")))
		}
	}
	return lines
}

func specValues(spec *api.Spec) map[string]string {
	duration := func(ms uint32) string {
		if ms == 0 {
			return "(default)"
		}
		return (time.Duration(ms) * time.Millisecond).String()
	}
	policy := spec.GetPolicy()
	return map[string]string{
		"cohort": fmt.Sprint(len(spec.GetCohort())), "mode": api.Word(spec.GetMode()),
		"policy": api.Word(policy.GetDurability()), "k": fmt.Sprint(policy.GetK()), "reads": api.Word(policy.GetReads()),
		"prefer-cells": strings.Join(spec.GetPreferredCells(), ", "), "never-promote": strings.Join(spec.GetNeverPromote(), ", "),
		"client authority": clientcert.Describe(spec.GetDeclaration().GetClientAuthority()),
		"replace-after":    duration(spec.GetReplaceAfterMs()), "failover-after": duration(spec.GetFailoverAfterMs()),
		"trust-reboots": fmt.Sprint(spec.GetTrustReboots()),
	}
}

// settingDifferences has what needs a trial. It is the same for shards whose values differ only by their own names.
func (s *Shard) settingDifferences() []string {
	values := func(d *api.Declaration) map[string]string {
		found := map[string]string{"locale": d.GetLocale()}
		for _, setting := range d.GetSettings() {
			name, value, _ := strings.Cut(setting, "=")
			found["setting "+name] = cmp.Or(strings.ReplaceAll(value, s.Spec.GetShard(), "{shard}"), "''")
		}
		for i, rule := range d.GetAccess() {
			found[fmt.Sprintf("access rule %02d", i+1)] = rule
		}
		return found
	}
	return differ(values(s.was.GetDeclaration()), values(s.Spec.GetDeclaration()))
}

func (s *Shard) objectDifferences() []string {
	values := func(o *api.Objects) map[string]string {
		found := map[string]string{}
		for _, r := range o.GetRoles() {
			found["role "+r.GetName()] = fmt.Sprintf("attributes %v, member of %v", r.GetAttributes(), r.GetMemberOf())
		}
		for _, d := range o.GetDatabases() {
			found["database "+d.GetName()] = fmt.Sprintf("owner %s, extensions %v", cmp.Or(d.GetOwner(), "(default)"), d.GetExtensions())
		}
		return found
	}
	was, now := s.was.GetDeclaration().GetObjects(), s.Spec.GetDeclaration().GetObjects()
	before, after := values(was), values(now)
	for name := range before {
		after[name] = cmp.Or(after[name], "(no longer declared, and not dropped)")
	}
	lines := differ(before, after)
	for _, r := range now.GetRoles() {
		same := func(old *api.DeclaredRole) bool {
			return old.GetName() == r.GetName() && old.GetVerifier() == r.GetVerifier()
		}
		if r.GetVerifier() != "" && !slices.ContainsFunc(was.GetRoles(), same) {
			lines = append(lines, "role "+r.GetName()+": a new password")
		}
	}
	return lines
}

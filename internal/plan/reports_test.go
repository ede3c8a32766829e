package plan_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/plan"
)

func groupWith(keys, section string) string {
	return "groups: [{name: x, shards: 1, engine: postgres, " + keys + " postgres: {" + section + "}}]"
}

func TestAReplicaForReportsHasItsOwnSettingsAndTakesNoOtherPart(t *testing.T) {
	cfg := withPostgres()
	text := groupWith("", "settings: {jit: off, work_mem: 1MB}, reports: {bi: {placement: {c: 1}, delay: 1m, settings: {work_mem: 1GB}}}")
	s := fresh(cfg, text).Shards[0]
	own, others := s.Spec.DeclarationFor("s0001-c2_bi"), s.Spec.DeclarationFor("s0001-c1")
	if !slices.Equal(own.GetSettings(), []string{"jit=off", "work_mem=1GB"}) || own.GetDelayMs() != 60_000 {
		t.Errorf("it is told %v", own)
	}
	if !slices.Contains(others.GetSettings(), "work_mem=1MB") || others.GetDelayMs() != 0 {
		t.Errorf("a member is told %v", others)
	}
	for _, r := range s.Replicas {
		r.Member.Addr = "placed"
	}
	state := plan.State{Specs: []*api.Spec{s.Spec}, Replicas: s.Replicas}
	if same := must(plan.Make(cfg, must(parse(cfg, text)), state)).Shards[0]; len(same.Changes)+len(same.Place) > 0 {
		t.Errorf("the same file changes %v, and places %v", same.Changes, same.Place)
	}
	for _, keys := range []string{"placement: {a: 1, b: 1, c: 2},", "observers: {c: 1},"} {
		next := must(plan.Make(cfg, must(parse(cfg, groupWith(keys, ""))), state)).Shards[0]
		if !slices.Equal(next.Retire, []string{"s0001-c2_bi"}) {
			t.Errorf("%s retires %v, and has %v", keys, next.Retire, next.Replicas)
		}
	}
	if _, err := plan.Make(cfg, must(parse(cfg, text)), plan.State{Outdated: []string{"a-host1"}}); err == nil {
		t.Error("a report was planned beside a host of an earlier release")
	}
}

func TestWrongReportsAreRefused(t *testing.T) {
	for report, want := range map[string]string{
		"standby: {placement: {c: 1}}":                              "can't name a report",
		"a-b: {placement: {c: 1}}":                                  "can't name a report",
		"bi: {delay: 1h}":                                           "needs a placement",
		"bi: {placement: {z: 1}}":                                   `"z"`,
		"bi: {placement: {c: 1}, delay: 5ms}":                       "the delay must be",
		"bi: {placement: {c: 1}, settings: {archive_mode: always}}": "the same for all",
	} {
		if _, err := parse(withPostgres(), groupWith("", "reports: {"+report+"}")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", report, err, want)
		}
	}
}

func TestASectionsDurationsAndSwitchesAreReadAsTyped(t *testing.T) {
	section := func(delay, reseed string) string {
		return groupWith("", "backup: {repository: {path: /b}, reseed: "+reseed+"},\n reports: {bi: {placement: {c: 1}, delay: "+delay+"}}")
	}
	got := must(parse(withPostgres(), section("4 H", "Yes"))).Groups[0].Postgres
	if got.Reports["bi"].Delay != 4*time.Hour || !got.Backup.Reseed {
		t.Errorf("got %v and %v", got.Reports, got.Backup)
	}
	for text, want := range map[string]string{
		section("3600", "no"):  `:2: "3600" is not a duration`,
		section("1d", "no"):    `:2: "1d" is not a duration`,
		section("1h", "maybe"): ":1: expected true or false",
	} {
		if _, err := parse(withPostgres(), text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

package plan_test

import (
	"slices"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/plan"
	"cellmend/internal/shard"
)

// threeRegions has a, b and c in east, d and e in west, and f in north.
func threeRegions() *config.Config {
	cfg := arrange(3, 3, 3, 3, 3, 3)
	for i, region := range []string{"east", "east", "east", "west", "west", "north"} {
		cfg.Cells[i].Region = region
	}
	return cfg
}

// layout has the first letter of each replica's region, in capitals for a member.
func layout(s plan.Shard) (letters string) {
	for _, r := range s.Replicas {
		letter := shard.RegionOf(s.Spec.GetPolicy(), r.GetMember().GetCell())[:1]
		if !r.GetObserver() {
			letter = strings.ToUpper(letter)
		}
		letters += letter
	}
	return letters
}

func TestAGroupIsPlacedByItsRegions(t *testing.T) {
	for text, want := range map[string]string{
		"primary-regions: [east], sites: {west: 3}":             "EEEwww",
		"regions: [east], sites: {west: 2, north: 2}":           "EEEwwnn",
		"policy: cross-region, prefer-cells: [a, b]":            "EWN",
		"policy: cross-region, prefer-cells: [a, b], cohort: 4": "EEWN",
	} {
		p := fresh(threeRegions(), "groups: [{name: x, shards: 12, "+text+"}]")
		for _, s := range p.Shards {
			if layout(s) != want || !strings.ContainsAny(s.Spec.GetFirstPrimary(), "abc") || len(p.Warnings) > 0 {
				t.Errorf("%s: the replicas are %s, under %s; warnings %q", text, layout(s), s.Spec.GetFirstPrimary(), p.Warnings)
			}
		}
	}
}

func TestAQuorumOverTwoRegionsIsWarnedOf(t *testing.T) {
	warnings := fresh(threeRegions(), "groups: [{name: x, shards: 2, policy: cross-region, regions: [east, west], cohort: 4}]").Warnings
	if len(warnings) != 2 || !strings.Contains(warnings[0], "losing region east") || !strings.Contains(warnings[1], "losing region west") {
		t.Errorf("the warnings are %q", warnings)
	}
}

func TestWrongRegionsAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"regions: [south]":                      `no region named "south"`,
		"primary-regions: [a]":                  `no region named "a"`,
		"regions: [east], cells: [a, b]":        "leave out",
		"sites: {west: 2}":                      "no far site",
		"regions: [east], sites: {west: 1}":     "2 to 7 replicas",
		"regions: [east], policy: cross-region": "more regions",

		"regions: [east], sites: {west: 2}, observers: {d: 1}": "not in both",
	} {
		if _, err := parse(threeRegions(), "groups: [{name: x, shards: 1, "+text+"}]"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
	cfg := threeRegions()
	if _, err := plan.Make(cfg, must(parse(cfg, "groups: [{name: x, shards: 1}]")), plan.State{Outdated: []string{"a-host1"}}); err == nil {
		t.Error("regions were planned beside a host of an earlier release")
	}
	if cfg.Cells[1].Region = ""; cfg.Validate() == nil {
		t.Error("a cell with no region was taken beside others that have one")
	}
}

func TestApplyLeavesAPromotedShardAtItsSite(t *testing.T) {
	const text = "groups: [{name: x, shards: 1, regions: [east], sites: {west: 3}}]"
	cfg := threeRegions()
	s := fresh(cfg, text).Shards[0]
	record := &api.Record{Shard: "s0001", Term: 2, Generation: 1, Policy: &api.Policy{K: 1, Durability: api.Durability_DURABILITY_ANY}}
	record.Site = &api.Site{Region: must(cfg.Region("west")), Home: s.Spec.GetCohort(), HomePolicy: s.Spec.GetPolicy()}
	for _, r := range s.Replicas {
		if r.Member.Addr = "placed"; r.GetObserver() {
			record.Cohort, record.Primary = append(record.Cohort, r.GetMember()), r.GetMember().GetId()
		}
	}
	again := func(text string, replicas []*api.Registration) plan.Shard {
		state := plan.State{Specs: []*api.Spec{s.Spec}, Records: []*api.Record{record}, Replicas: replicas}
		return must(plan.Make(cfg, must(parse(cfg, text)), state)).Shards[0]
	}
	if same := again(text, s.Replicas); len(same.Changes)+len(same.Place)+len(same.Retire) > 0 {
		t.Errorf("the same file changes %v, places %v and retires %v", same.Changes, same.Place, same.Retire)
	}
	if rebuilt := again(text, s.Replicas[1:]); len(rebuilt.Place) != 1 || layout(rebuilt) != "EEEwww" || shard.Pending(record, rebuilt.Spec) {
		t.Errorf("with a home member gone, it places %v for %v", rebuilt.Place, rebuilt.Spec)
	}
	stays := again("groups: [{name: x, shards: 1, regions: [west], policy: any}]", s.Replicas)
	if !shard.Pending(record, stays.Spec) || !slices.Equal(stays.Retire, []string{"s0001-a1", "s0001-b1", "s0001-c1"}) {
		t.Errorf("a file that makes the site the home retires %v for %v", stays.Retire, stays.Spec)
	}
}

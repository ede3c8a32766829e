package plan_test

import (
	"slices"
	"strings"
	"testing"

	"cellmend/internal/config"
	"cellmend/internal/plan"
)

func withPostgres() *config.Config {
	cfg := arrange(1, 1, 1)
	cfg.Engines = map[string]config.Engine{"postgres": {Command: []string{"/usr/bin/cellmend-postgres", "replica"}}, "simdb": {Command: []string{"cellmend-simdb"}}}
	return cfg
}

const postgresGroup = "groups:\n- name: x\n  shards: 2\n  engine: postgres\n  postgres:\n"

func TestADeclarationIsReadAsItWasTyped(t *testing.T) {
	text := postgresGroup + "    settings:\n      TimeZone: Europe/Oslo # a comment\n      jit: off\n      log_file_mode: 0640\n      seq_page_cost: 1.10\n" +
		"      log_line_prefix: '%m '\n      search_path: ''\n      archive_command: >\n        cellmend-postgres archive\n        /mnt/{shard} %p\n    access:\n    - hostssl all Pay 10.0.0.0/8 scram-sha-256\n"
	d := fresh(withPostgres(), strings.ReplaceAll(text, "\n", "\r\n")).Shards[1].Spec.GetDeclaration()
	want := []string{"archive_command=cellmend-postgres archive /mnt/s0002 %p", "jit=off", "log_file_mode=0640", "log_line_prefix=%m ", "search_path=", "seq_page_cost=1.10", "timezone=Europe/Oslo"}
	if !slices.Equal(d.GetSettings(), want) || !slices.Equal(d.GetAccess(), []string{"hostssl all Pay 10.0.0.0/8 scram-sha-256"}) {
		t.Errorf("got %v", d)
	}
}

func TestABadDeclarationIsRefusedAtItsLine(t *testing.T) {
	for text, want := range map[string]string{
		postgresGroup + "    settings: {include_dir: /etc}":                    `f:6: group x: "include_dir" is not the name`,
		postgresGroup + "    settings: {a: \"b\\nfsync = off\"}":               "f:6: group x: the value of a must be one line",
		postgresGroup + "    settings:\n      work_mem:\n":                     "f:7: work_mem has no value",
		postgresGroup + "    settings: {archive_command: 'cp %p /a/%f'}":       "each shard needs an archive of its own",
		postgresGroup + "    settings: {archive_command: 'up {shard} %p'}":     "f:6: group x: this archive_command may leave half a file",
		postgresGroup + "    access:\n    - local all all trust":               "f:7: group x: a rule is one line",
		postgresGroup + "    locale: --help":                                   "is not a locale",
		postgresGroup + "    settings: {a: " + strings.Repeat("b", 9000) + "}": "the limit is 8192",
		"groups: [{name: x, shards: 1, postgres: {locale: C}}]":                "its engine, simdb, is not PostgreSQL",
	} {
		if _, err := parse(withPostgres(), text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestOnlyANewDeclarationOrAnUnfinishedTrialChangesAShard(t *testing.T) {
	cfg, text := withPostgres(), postgresGroup+"    settings: {jit: off}"
	var state plan.State
	for _, s := range fresh(cfg, text).Shards {
		s.Spec.Declaration.Revision = 7
		state.Specs, state.Replicas = append(state.Specs, s.Spec), append(state.Replicas, s.Replicas...)
	}
	state.Specs[1].Trial = state.Specs[1].GetDeclaration()
	for text, want := range map[string][]bool{text: {false, true}, postgresGroup: {true, true}} {
		for i, s := range must(plan.Make(cfg, must(parse(cfg, text)), state)).Shards {
			if slices.Contains(s.Changes, "postgres") != want[i] || s.Spec.GetTrial() != nil || s.Spec.GetDeclaration() == nil {
				t.Errorf("%q gives shard %d the changes %v and the spec %v", text, i, s.Changes, s.Spec)
			}
		}
	}
}

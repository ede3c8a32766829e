package plan_test

import (
	"testing"

	"cellmend/internal/config"
)

func TestOnlyAnEngineOfAKindThatOwnsKeysIsGivenSome(t *testing.T) {
	for name, c := range map[string]struct {
		engine config.Engine
		keys   bool
	}{
		"simdb":    {config.Engine{Command: []string{"/opt/wrapper"}}, true},
		"by-path":  {config.Engine{Command: []string{"nice", "/usr/bin/simdb", "replica"}}, true},
		"stated":   {config.Engine{Command: []string{"/opt/wrapper"}, Kind: "simdb"}, true},
		"postgres": {config.Engine{Command: []string{"/opt/wrapper"}}, false},
		"pg18":     {config.Engine{Command: []string{"env", "PATH=/opt/18", "cellmend-postgres", "replica"}}, false},
		"third":    {config.Engine{Command: []string{"cellmend-third", "replica"}}, false},
	} {
		cfg := arrange(1, 1, 1)
		cfg.Engines = map[string]config.Engine{name: c.engine}
		for _, s := range fresh(cfg, "groups: [{name: x, shards: 2, engine: "+name+"}]").Shards {
			if got := s.Spec.GetSlots() > 0; got != c.keys {
				t.Errorf("a shard of engine %s has keys: %t", name, got)
			}
		}
	}
}

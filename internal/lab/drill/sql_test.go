package drill

import (
	"context"
	"slices"
	"testing"

	"cellmend/internal/lab"
	"cellmend/internal/lab/load"
)

type tableLog struct {
	load.Database
	made chan string
}

func (l tableLog) Prepare(_ context.Context, shard string) error {
	l.made <- shard
	return nil
}

func TestEachTableIsMadeOnceThoughTheMachinesListDifferentReplicas(t *testing.T) {
	shards, log := []lab.Shard{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}}, tableLog{made: make(chan string, 6)}
	for machine := range 2 {
		// Each finds every replica on the other.
		fleet := &roster{shards: shards, machines: 2, byShard: map[string][]lab.Process{}}
		for _, shard := range shards {
			fleet.byShard[shard.Name] = []lab.Process{{Machine: 1 - machine}}
		}
		if err := makeTables(t.Context(), log, fleet, machine); err != nil {
			t.Fatal(err)
		}
	}
	close(log.made)
	var made []string
	for shard := range log.made {
		made = append(made, shard)
	}
	if slices.Sort(made); !slices.Equal(made, []string{"s1", "s2", "s3"}) {
		t.Errorf("tables were made on %v", made)
	}
}

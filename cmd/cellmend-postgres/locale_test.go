package main

import (
	"strings"
	"testing"
)

func TestAGroupsNewShardsTreatTextAsItsOlderOnesDo(t *testing.T) {
	t.Parallel()
	d := startFleet(t).startGateway(t)
	grow := func(shards int, name, folds string) {
		t.Helper()
		if said := d.mustApply(t, shards, ""); strings.Contains(said, "trying") {
			t.Errorf("a replica was restarted: %s", said)
		}
		if got := d.psql(t, name, "select 'É' ilike 'é'"); got != folds {
			t.Errorf("in %s, 'É' ILIKE 'é' gives %s", name, got)
		}
	}
	pretend := func(locale string) {
		for _, name := range []string{"s0001", "s0002", "s0003"} {
			d.psql(t, name, "update pg_database set datcollate = '"+locale+"', datctype = '"+locale+"' where datname = 'template1'")
		}
	}
	grow(3, "s0003", "t")

	pretend("POSIX") // as if they had been adopted
	if said, err := d.apply(t, 4, ""); err == nil || !strings.Contains(said, "its locale is POSIX") {
		t.Fatalf("beside shards of another locale it ended with %v: %s", err, said)
	}
	pretend("C") // as if an earlier release had made them
	grow(4, "s0004", "f")
	grow(5, "s0005", "f")
}

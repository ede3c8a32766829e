package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/shard"
)

func TestPrimarysServerOutlastsMovesOfItsFollowers(t *testing.T) {
	f := startFleetWith(t, map[string]string{"cellmend.expendable": "unlogged"})
	d := f.startGateway(t)
	conn := d.connect(t, "s0001")
	_, err := conn.Exec(t.Context(), "create unlogged table cache as select 1")
	must(t, err)
	home := shard.Primary(f.record(t, "s0001")).GetCell()
	others := slices.DeleteFunc([]string{"a", "b", "c"}, func(cell string) bool { return cell == home })
	const consent = "postgres: {settings: {cellmend.expendable: unlogged}}"
	moveTo := func(cells ...string) {
		t.Helper()
		before, file := f.record(t, "s0001"), filepath.Join(t.TempDir(), "fleet.yaml")
		must(t, os.WriteFile(file, fmt.Appendf(nil, "groups: [{name: cohort-of-3, shards: 2, engine: postgres, cells: [%s], "+consent+"}]\n", strings.Join(cells, ", ")), 0o600))
		output(t, f.Command(t.Context(), "apply", "--retire", "cohort-of-3", file))
		eventually(t, func() error {
			if now := f.record(t, "s0001"); slices.ContainsFunc(now.GetCohort(), func(m *api.Member) bool { return !slices.Contains(cells, m.GetCell()) }) {
				return fmt.Errorf("the cohort is still %v", now.GetCohort())
			}
			return nil
		})
		var rows int
		err := d.connect(t, "s0001").QueryRow(t.Context(), "select count(*) from cache").Scan(&rows)
		if now := f.record(t, "s0001"); err != nil || rows != 1 || now.GetPrimary() != before.GetPrimary() {
			t.Fatalf("after the move to %v, %s leads with %d unlogged rows: %v", cells, now.GetPrimary(), rows, err)
		}
	}
	moveTo(home, others[0])
	must(t, conn.Ping(t.Context()))

	// With no follower left in another cell the shard takes no writes, so the change is not elective.
	var lost []string
	for _, m := range f.record(t, "s0001").GetCohort() {
		if m.GetCell() != home {
			lost = append(lost, m.GetId())
		}
	}
	_, err = f.Inject(t.Context(), lab.Fault{Action: lab.KeepDown, Targets: lost})
	must(t, err)
	moveTo(home, others[1])
}

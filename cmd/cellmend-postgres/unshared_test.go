package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"cellmend/internal/shard"
)

func TestNoPlannedMoveLosesASettingOrAnUnloggedTableThatIsNotGivenUp(t *testing.T) {
	f := startFleet(t)
	d := f.startGateway(t)
	f.awaitHealth(t)
	apply := func(section string) string {
		file := filepath.Join(t.TempDir(), "fleet.yaml")
		must(t, os.WriteFile(file, fmt.Appendf(nil, "groups: [{name: cohort-of-3, shards: 2, engine: postgres%s}]\n", section), 0o600))
		said, _ := f.Command(t.Context(), "apply", file).CombinedOutput() // what it says is checked
		return string(said)
	}
	expect := func(said, want string) {
		t.Helper()
		if !strings.Contains(said, want) {
			t.Fatalf("it did not say %q, but: %s", want, said)
		}
	}
	const create, consent = "create unlogged table staging as select 1", ", postgres: {settings: {cellmend.expendable: unlogged}}"
	refusal, _ := d.program(t, "psql", "-Xc", create, d.conninfo("s0001")).CombinedOutput()
	expect(string(refusal), "cellmend.expendable: unlogged")

	d.psql(t, "s0001", "alter system set work_mem = '5MB'")
	output(t, f.Command(t.Context(), "switchover", "s0001"))
	expect(d.psql(t, "s0001", "show work_mem"), "5MB")

	f.awaitHealth(t)
	expect(apply(consent), "Applied.")
	d.psql(t, "s0001", create)
	d.psql(t, "s0002", create)
	eventually(t, func() error {
		said := output(t, f.Command(t.Context(), "status", "s0002", "--json"))
		if !regexp.MustCompile(`"relied_on":\s*true`).MatchString(said) {
			return fmt.Errorf("its primary does not say that it uses the consent: %s", said)
		}
		return nil
	})
	f.awaitHealth(t)
	said := apply("")
	expect(said, "the unlogged public.staging in the database postgres needs cellmend.expendable")
	expect(said, "They are undone there")

	// A shard that is held has no follower to spare for the trial, and so can't object in time.
	d.psql(t, "s0001", "drop table staging")
	f.awaitHealth(t)
	output(t, f.Command(t.Context(), "hold", "s0002", "--reason", "test"))
	eventually(t, func() error {
		// The first shard's follower objects until it has replayed the drop.
		if said := apply(""); !strings.Contains(said, "Applied.") {
			return fmt.Errorf("apply said: %s", said)
		}
		return nil
	})
	output(t, f.Command(t.Context(), "release", "s0002"))
	first := shard.Primary(f.record(t, "s0002"))
	says := func(want string, command ...string) {
		t.Helper()
		eventually(t, func() error {
			said, _ := f.Command(t.Context(), command...).CombinedOutput()
			if now := f.record(t, "s0002").GetPrimary(); now != first.GetId() {
				t.Fatalf("the primary moved to %s: %s", now, said)
			}
			if !strings.Contains(string(said), want) {
				return fmt.Errorf("%v said: %s", command, said)
			}
			return nil
		})
	}
	const objection = "a move would empty the unlogged public.staging in the database postgres"
	says("a failover would empty the unlogged public.staging", "faults")
	says(objection, "switchover", "s0002")
	background(t, f.Command(t.Context(), "drain", first.GetHost()))
	says(objection, "faults")

	// The drain may end this session before it answers.
	_ = d.program(t, "psql", "-Xc", "alter table staging set logged", d.conninfo("s0002")).Run()
	eventually(t, func() error {
		if f.record(t, "s0002").GetPrimary() == first.GetId() {
			return fmt.Errorf("the drain has not moved %s", first.GetId())
		}
		return nil
	})
	expect(d.psql(t, "s0002", "select count(*) from staging"), "1")
}

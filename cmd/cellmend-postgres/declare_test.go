package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// apply gives the fleet's one group a postgres section, and returns what the command said.
func (d door) apply(t *testing.T, shards int, section string, flags ...string) (string, error) {
	path := filepath.Join(t.TempDir(), "shards.yaml")
	must(t, os.WriteFile(path, fmt.Appendf(nil, "groups:\n- {name: cohort-of-3, shards: %d, engine: postgres, postgres: {%s}}\n", shards, section), 0o600))
	said, err := d.Command(t.Context(), append([]string{"apply", path}, flags...)...).CombinedOutput()
	return string(said), err
}

func (d door) mustApply(t *testing.T, shards int, section string) string {
	t.Helper()
	said, err := d.apply(t, shards, section)
	if err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	return said
}

func (d door) awaitSetting(t *testing.T, database, name, want string) {
	t.Helper()
	eventually(t, func() error {
		if got := d.psql(t, database, "show "+name); got != want {
			return fmt.Errorf("%s has %s = %s, want %s", database, name, got, want)
		}
		return nil
	})
}

// TestDeclaredSettings follows docs/postgres-settings.md on real processes.
func TestDeclaredSettings(t *testing.T) {
	const (
		access   = `access: ["host all all 127.0.0.9/32 reject", "hostssl all all all scram-sha-256", "hostssl replication all all scram-sha-256"]`
		settings = `settings: {work_mem: 17MB, max_files_per_process: 777, cluster_name: "{shard}"}`
		declared = settings + ", " + access
	)
	d := startFleet(t).startGateway(t)
	everywhere := []string{"s0001", "s0002", "s0001_standby", "s0002_standby"}
	expectBan := func(database string) {
		t.Helper()
		_, err := d.dial(t.Context(), "127.0.0.9", database)
		expectCode(t, err, "28000")
	}

	// A first trial that fails leaves the replica's own files as they were.
	undo := d.configure(t, "work_mem = '5MB'")
	for section, want := range map[string]string{
		"settings: {work_mem: 6MB, shared_preload_libraries: absent}, " + access: `"absent"`,
		"settings: {work_mem: 6MB, session_preload_libraries: absent}":           "no client can log in",
		"settings: {work_mem: 6MB, local_preload_libraries: absent}":             "no client can log in",
		"settings: {work_mem: lots}":                                             "work_mem",
		"settings: {work_mem: 6MB, fsync: off}":                                  "the guard decides fsync",
		"settings: {jit: off}":                                                   "ALTER SYSTEM has set work_mem",
		`access: ["host all all 10.0.0.0/99 scram-sha-256"]`:                     "line 1",
		"locale: C": "its locale is C.UTF-8",
	} {
		if said, err := d.apply(t, 2, section, "--dry-run"); err == nil || !strings.Contains(said, "would fail") || !strings.Contains(said, want) {
			t.Errorf("a dry run of %s: got %v: %s", section, err, said)
		}
		if said, err := d.apply(t, 2, section); err == nil || !strings.Contains(said, want) || !strings.Contains(said, "They are undone there") {
			t.Fatalf("%s: got %v: %s", section, err, said)
		}
	}
	d.awaitHealth(t)
	for _, path := range d.autoConf(t) {
		overrides, _ := os.ReadFile(path)
		rules, _ := os.ReadFile(filepath.Join(filepath.Dir(path), "pg_hba.conf"))
		if !strings.Contains(string(overrides), "\nwork_mem = '5MB'") || strings.Contains(string(rules), "fleet file") {
			t.Errorf("%s was left with\n%s\n%s", path, overrides, rules)
		}
	}
	undo()

	if said := d.mustApply(t, 2, declared); !strings.Contains(said, "On 5 replicas, a restart is needed for cluster_name, max_files_per_process") {
		t.Errorf("got %s", said)
	}
	for _, database := range everywhere {
		d.awaitSetting(t, database, "work_mem", "17MB")
		expectBan(database)
	}

	// Drift is repaired under the cell lock, on a primary too.
	d.psql(t, "s0001", "alter system set work_mem = '1MB'")
	d.psql(t, "s0001", "select pg_reload_conf()")
	must(t, os.WriteFile(filepath.Join(filepath.Dir(d.autoConf(t)[5]), "pg_hba.conf"), []byte("host all all all scram-sha-256\n"), 0o600))
	eventually(t, func() error {
		history := output(t, d.Command(t.Context(), "history", "--fault", "not-as-declared"))
		if !strings.Contains(history, "ALTER SYSTEM has overridden work_mem") || !strings.Contains(history, "pg_hba.conf has been changed") {
			return fmt.Errorf("the history has\n%s", history)
		}
		return nil
	})
	d.awaitSetting(t, "s0001", "work_mem", "17MB")

	d.rollWithAuditLog(t)
	for _, database := range everywhere {
		d.awaitSetting(t, database, "max_files_per_process", "777")
		expectBan(database)
	}
	d.awaitHealth(t)

	t.Run("audit log", d.testAuditLog)

	// A new shard has it all from its first client on, and a new group its own locale.
	const more = "}}\n- {name: more, shards: 1, engine: postgres, postgres: {locale: C.UTF-8"
	if said := d.mustApply(t, 3, declared+more); strings.Contains(said, "trying") || strings.Contains(said, "restart") {
		t.Errorf("got %s", said)
	}
	expectBan("s0003")
	d.awaitSetting(t, "s0003", "cluster_name", "s0003")
	if got := d.psql(t, "s0004", "select datcollate from pg_database where datname = 'postgres'"); got != "C.UTF-8" {
		t.Errorf("the locale is %s", got)
	}

	// One group's mistake undoes another's trial, whose follower has been restarted with its setting.
	raised := strings.Replace(declared, "777", "888", 1)
	if said, err := d.apply(t, 3, raised+more+", settings: {work_mem: lots}"); err == nil || strings.Count(said, "undoing them") != 2 {
		t.Fatalf("%v: %s", err, said)
	}
	if said := output(t, d.Command(t.Context(), "status")); strings.Contains(said, "waits for a restart") {
		t.Errorf("the trial is still in force:\n%s", said)
	}

	// A new group's mistake has no follower to be tried on. Its shard starts once the file is corrected.
	const third = more + "}}\n- {name: third, shards: 1, engine: postgres, postgres: {settings: "
	if said, err := d.apply(t, 3, declared+third+"{work_memm: 5MB}", "--wait=0"); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	eventually(t, func() error {
		if said, _ := d.Command(t.Context(), "explain", "s0005").CombinedOutput(); !strings.Contains(string(said), "work_memm") {
			return fmt.Errorf("explain does not name the mistake:\n%s", said)
		}
		return nil
	})
	d.mustApply(t, 3, declared+third+"{work_mem: 5MB}")
	d.awaitSetting(t, "s0005", "work_mem", "5MB")

	// Settings that need a restart can be taken out, and a mode keeps no change from the replicas.
	d.mustApply(t, 3, "settings: {work_mem: 18MB}, "+access+"}, mode: observe-only"+third[1:]+"{work_mem: 5MB}")
	for _, database := range everywhere {
		d.awaitSetting(t, database, "work_mem", "18MB")
	}
}

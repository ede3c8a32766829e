package server

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// An adopted cluster may be unlike any that a replica makes, and the defaults of initdb change between versions.
func TestAClusterThatWasMadeInAnotherWayIsUpgraded(t *testing.T) {
	usual, err := FindPrograms()
	newer := os.Getenv("NEWER_POSTGRES")
	if err != nil || newer == "" || newer == usual {
		t.Skip("set NEWER_POSTGRES to the programs of a later PostgreSQL than the usual one")
	}
	dir, ctx := t.TempDir(), t.Context()
	must(t, os.Chmod(filepath.Dir(dir), 0o755))
	home, err := OpenHome(filepath.Join(dir, "a replica's/data/home"), usual+":"+newer)
	must(t, err)
	defer home.Close()
	version, err := home.versionIn(ctx, newer)
	must(t, err)
	if _, err := home.ProgramsOf(ctx, version+1); err == nil || !strings.Contains(err.Error(), "install its server") {
		t.Errorf("a version that is not installed gave %v", err)
	}

	must(t, home.MakeData("old"))
	must(t, home.Run(ctx, nil, "initdb", "--pgdata", home.Arg("old"), "--username", "the admin", "--auth", "reject",
		"--encoding", "LATIN1", "--locale", "C", "--wal-segsize", "4", "--no-sync"))
	before, err := home.controlFields(ctx, "old")
	must(t, err)
	must(t, home.InitLike(ctx, "old", "new", version, "the admin"))
	must(t, home.Upgrade(ctx, "old", "new", []string{"statement_timeout=1"}, "the admin"))
	after, err := home.controlFields(ctx, "new")
	must(t, err)
	for _, field := range []string{"Bytes per WAL segment", "Data page checksum version"} {
		if before[field] != after[field] || home.Version("new") != version {
			t.Errorf("%s was %s, and is %s in version %d", field, before[field], after[field], home.Version("new"))
		}
	}
}

package postgres

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"cellmend/internal/postgres/server"
)

func TestAdoptedClusterIsNotCopiedAndCanBeHandedBack(t *testing.T) {
	t.Parallel()
	bin, outside := programs(t), t.TempDir()
	// A cluster that has been promoted once, shut down, and released.
	old, standby, stop := newPair(t)
	query(t, old.connect(), "insert into t values ('before')")
	stop()
	old.stop()
	standby.stop()
	plain := filepath.Join(outside, "primary")
	if primary, err := Release(bin, old.dir, plain); err != nil || !primary {
		t.Fatalf("released as primary: %t, %v", primary, err)
	}

	a, b := t.TempDir(), t.TempDir()
	if _, err := Adopt(t.Context(), bin, a, plain); err == nil {
		t.Fatal("data that had not been shut down was adopted")
	}
	// With no guard, it runs as PostgreSQL does: crash recovery, then a clean stop.
	home, err := server.OpenHome(outside, bin, "")
	must(t, err)
	defer home.Close()
	must(t, home.Run(context.Background(), nil, "postgres", "--single", "-D", home.Arg("primary"), "postgres"))
	must(t, os.CopyFS(home.Path("standby"), os.DirFS(plain)))
	must(t, home.Chmod("standby", 0o700))
	must(t, home.Give("standby"))
	kept, err := home.Stat("standby/base/1/1259")
	must(t, err)
	for dir, name := range map[string]string{a: "primary", b: "standby"} {
		_, err := Adopt(t.Context(), bin, dir, home.Path(name))
		must(t, err)
	}

	first, second := startNode(t, a, old.creds), startNode(t, b, old.creds)
	must(t, first.do(func() error { return first.engine.Seed(1) }))
	must(t, second.pull(first))
	if first.state().End != second.state().End {
		t.Fatalf("the logs end at %v and %v", first.state().End, second.state().End)
	}
	second.lead(1)
	replicate(second, first)
	query(t, second.connect(), "insert into t values ('since')")
	first.shows("before since")
	if now, err := second.engine.home.Stat(currentData + "/base/1/1259"); err != nil || !os.SameFile(kept, now) {
		t.Errorf("the standby's data was copied: %v", err)
	}
}

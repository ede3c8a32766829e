package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// autoConf lists the files that ALTER SYSTEM writes, on every replica.
func (d door) autoConf(t *testing.T) (paths []string) {
	replicas, err := d.Processes(t.Context(), "replica")
	must(t, err)
	for _, r := range replicas {
		paths = append(paths, filepath.Join(r.DataDir, "postgres/current/data/postgresql.auto.conf"))
	}
	return paths
}

// configure adds a line to each replica's settings, and returns what takes it out.
func (d door) configure(t *testing.T, line string) (undo func()) {
	edit := func(change func(string) string) {
		for _, path := range d.autoConf(t) {
			text, err := os.ReadFile(path)
			must(t, errors.Join(err, os.WriteFile(path, []byte(change(string(text))), 0o600)))
		}
	}
	edit(func(text string) string { return text + line + "\n" })
	return func() { edit(func(text string) string { return strings.ReplaceAll(text, line+"\n", "") }) }
}

// testRoll changes a setting that needs a restart, under an application that connects again after any error.
func (d door) testRoll(t *testing.T) {
	d.psql(t, "s0002.shop", "truncate writes")
	d.configure(t, "max_files_per_process = 999")
	ctx, stop := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	var acknowledged []int
	var refused error
	writing.Go(func() {
		for n := 0; ctx.Err() == nil && refused == nil; {
			conn, err := d.dial(t.Context(), "127.0.0.1", "s0002.shop")
			if refused = err; err == nil {
				for ; err == nil && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					n++
					if _, err = conn.Exec(t.Context(), "insert into writes values ($1)", n); err == nil {
						acknowledged = append(acknowledged, n)
					}
				}
				_ = conn.Close(t.Context())
			}
		}
	})
	rolled, err := d.Command(t.Context(), "roll").CombinedOutput()
	stop()
	writing.Wait()
	if err != nil || refused != nil || !strings.Contains(string(rolled), "Restarted 6 replicas") {
		t.Fatalf("%v; the application got %v\n%s", err, refused, rolled)
	}
	var kept int
	must(t, d.connect(t, "s0002.shop").QueryRow(t.Context(), "select count(*) from writes where n = any($1)", acknowledged).Scan(&kept))
	if kept != len(acknowledged) || kept == 0 {
		t.Errorf("%d of %d acknowledged writes are there", kept, len(acknowledged))
	}
	for _, database := range []string{"s0001", "s0002", "s0001_standby", "s0002_standby"} {
		if got := d.psql(t, database, "show max_files_per_process"); got != "999" {
			t.Errorf("%s has %s", database, got)
		}
	}
}

// testBadRoll has both primaries on hosts that are rolled, where a drain would restart their servers with the bad setting.
func (d door) testBadRoll(t *testing.T) {
	replicas, err := d.Processes(t.Context(), "a/replica")
	must(t, err)
	for _, r := range replicas {
		if said, err := d.Command(t.Context(), "switchover", r.Shard, "--to", r.Name).CombinedOutput(); err != nil && !strings.Contains(string(said), "already") {
			t.Fatalf("%v: %s", err, said)
		}
		d.awaitServers(t, r.Shard) // one that was still to start would meet the bad setting with no roll
	}
	d.awaitHealth(t)
	undo := d.configure(t, "shared_preload_libraries = 'absent'")
	// Trying again costs no second server.
	for range 2 {
		said, err := d.Command(t.Context(), "roll", "a").CombinedOutput()
		if err == nil || !strings.Contains(string(said), "stopped at a-host") || !strings.Contains(string(said), "absent") {
			t.Errorf("got %v: %s", err, said)
		}
	}
	d.expect(t, "s0001.shop", "s0001|f")
	d.expect(t, "s0002.shop", "s0002|f")
	// A server that was harmed stays down, so a later look can't hide one.
	eventually(t, func() error {
		if status, _ := d.Command(t.Context(), "status", "--json").Output(); !strings.Contains(string(status), `"healthy": 1,`) {
			return fmt.Errorf("more than one shard was harmed: %s", status)
		}
		return nil
	})
	undo()
	output(t, d.Command(t.Context(), "roll", "a", "--resume"))
}

func (d door) testRemoval(t *testing.T) {
	open := d.connect(t, "s0002.shop")
	replicas, err := d.Processes(t.Context(), "s0002")
	must(t, err)
	output(t, d.Command(t.Context(), "remove", "s0002", "--yes"))
	if open.Ping(t.Context()) == nil {
		t.Error("a session outlasted its shard")
	}
	_, err = d.dial(t.Context(), "127.0.0.1", "s0002.shop")
	expectCode(t, err, "3D000")
	d.expect(t, "s0001.shop", "s0001|f")
	for _, r := range replicas {
		if kept, _ := filepath.Glob(filepath.Join(r.DataDir, "../../../retired", r.Name+"-*")); len(kept) != 1 {
			t.Errorf("the data of %s was not set aside", r.Name)
		}
	}
}

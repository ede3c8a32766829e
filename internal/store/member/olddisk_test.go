package member_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cellmend/internal/store/member"
)

// awaitLogged waits for a member's own log to name a shard, or its database, as after it was sent a snapshot.
func (r *rig) awaitLogged(name, shard string) {
	r.t.Helper()
	r.eventually(func() error {
		logs, err := filepath.Glob(filepath.Join(r.Member(name).DataDir, name, "member", "wal", "*.wal"))
		for _, log := range append(logs, filepath.Join(r.Member(name).DataDir, name, "member", "snap", "db")) {
			if content, _ := os.ReadFile(log); bytes.Contains(content, []byte(shard)) { // it may have just been moved
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("the log of %s lacks %s", name, shard))
	})
}

func TestAMemberOnAnOlderDiskCatchesUp(t *testing.T) {
	const name = "global-3"
	r := newRig(t, 3)
	session, options, image := r.join(), r.Member(name), t.TempDir()
	write := func(shard string) {
		r.commit(session, shard)
		r.awaitLogged(name, shard)
	}
	write("before-the-image")
	must(t, r.Stop(name))
	must(t, os.CopyFS(image, os.DirFS(options.DataDir)))
	r.Start(name)
	write("after-the-image")
	write("once-that-is-acknowledged")
	must(t, r.Stop(name))
	must(t, r.Wipe(name))
	must(t, os.CopyFS(options.DataDir, os.DirFS(image)))

	// It is restarted as its unit would restart it, provided that its data has been kept.
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() {
		err := member.Run(ctx, options)
		if kept, _ := filepath.Glob(filepath.Join(options.DataDir, name+".old-*", "member")); errors.Is(err, member.ErrOldDisk) && len(kept) == 1 {
			err = member.Run(ctx, options)
		}
		ended <- err
	}()
	defer func() {
		cancel()
		must(t, <-ended)
	}()
	write("after-the-restore")
}

// No leader remembers what the member had acknowledged, so it votes, and the store loses a write that only it and the old leader had.
func TestAStoreThatAMembersOlderDiskTakesBackIsReopenedAndRefilled(t *testing.T) {
	const leader, behind, name = "global-1", "global-2", "global-3"
	r := newRig(t, 3)
	session, options, image := r.join(), r.Member(name), t.TempDir()
	r.commit(session, "before-the-image")
	r.awaitLife(globals()...)
	must(t, r.Stop(name))
	must(t, os.CopyFS(image, os.DirFS(options.DataDir)))
	r.Start(name)
	must(t, r.Stop(behind))
	forgotten := r.commit(session, "after-the-image")
	must(t, r.Stop(leader, name))
	must(t, r.Wipe(name))
	must(t, os.CopyFS(options.DataDir, os.DirFS(image)))

	r.Start(behind, name)
	r.awaitRecord(forgotten)
	if !r.reserve(session, forgotten.GetShard()).Reopened() {
		t.Error("the store was not reopened")
	}
}

func TestADamagedFoundingFileIsRefused(t *testing.T) {
	const name = "global-1"
	r := newRig(t, 1)
	r.awaitLife(name)
	must(t, r.Stop(name))
	path := filepath.Join(r.Member(name).DataDir, name, "founding")
	content, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, bytes.Replace(content, []byte(`"Life":"`), []byte(`"Life":"X`), 1), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := member.Run(ctx, r.Member(name)); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Errorf("it ended with %v", err)
	}
}

// life returns the name that a member has stored for its store's life, or "".
func (r *rig) life(name string) string {
	var kept struct{ Life string }
	content, err := os.ReadFile(filepath.Join(r.Member(name).DataDir, name, "founding"))
	if err != nil || json.Unmarshal(content, &kept) != nil || kept.Life == "restored" {
		return ""
	}
	return kept.Life
}

func (r *rig) awaitLife(names ...string) {
	r.t.Helper()
	for _, name := range names {
		r.eventually(func() error {
			if r.life(name) == "" {
				return fmt.Errorf("%s has stored no life", name)
			}
			return nil
		})
	}
}

func TestAMemberFromAnEarlierLifeOfTheStoreSetsItsDataAside(t *testing.T) {
	const name = "global-3"
	for life, restores := range map[string]bool{"emptied": false, "restored twice": true} {
		t.Run(life, func(t *testing.T) {
			r := newRig(t, 3)
			backup, image := filepath.Join(t.TempDir(), "global.db"), t.TempDir()
			must(t, r.stores.Clients[""].Snapshot(t.Context(), backup))
			anew := func() {
				must(t, r.Wipe(globals()...))
				for _, each := range globals() {
					if restores {
						must(t, member.Restore(t.Context(), r.Member(each), backup))
					}
				}
				r.Start(globals()...)
			}
			if restores {
				must(t, r.Stop(globals()...))
				anew()
			}
			r.awaitLife(globals()...)
			must(t, r.Stop(globals()...))
			must(t, os.CopyFS(image, os.DirFS(r.Member(name).DataDir)))
			anew()
			r.awaitLife(globals()...)
			must(t, r.Stop(name))
			must(t, r.Wipe(name))
			must(t, os.CopyFS(r.Member(name).DataDir, os.DirFS(image)))

			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			// On a machine so slow that it starts before it has heard the others, raft may be the first to find it out.
			if err := member.Run(ctx, r.Member(name)); !errors.Is(err, member.ErrOtherLife) && !errors.Is(err, member.ErrOldDisk) {
				t.Fatalf("it ended with %v", err)
			}
			r.Start(name)
			r.awaitLife(name)
		})
	}
}

package pages

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
	"cellmend/internal/sched"
)

// record is what a Keeper stores.
type record struct {
	Dir identity `json:"dir"`
	// Marks is by the file's path in the data directory.
	Marks map[string]mark `json:"marks"`
}

// Server is a server that has recovered.
type Server struct {
	PID int
	// OpenFiles is its innodb_open_files. With about as many tablespaces, it closes some to open others.
	OpenFiles int
}

// Keeper is that of one run of a server.
type Keeper struct {
	data  string
	file  home.Note
	wake  chan struct{}
	watch *watch
	// sweeps belongs to the caller of Round.
	sweeps map[string]*sweep

	// The locks are taken in this order. Nothing is synced under mu, since a promotion waits for it.
	storing, mu sync.Mutex
	record
	server Server
	// unmarked has the files that may need a new mark, and found is the damage that has been found.
	unmarked map[string]bool
	found    error
	// gone has the latest names whose tablespaces have gone. Their marks stay, since a file may be taken away before its copy is put there.
	gone []string
}

// Open returns server.ErrDamaged if a file of a data directory has been put back. It waits until no server runs on that.
func Open(ctx context.Context, data string, file home.Note) (*Keeper, error) {
	k := &Keeper{data: data, file: file, wake: make(chan struct{}, 1), record: record{Marks: map[string]mark{}}, unmarked: map[string]bool{}}
	dir, err := server.LockData(ctx, data)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	now, err := identify(dir)
	if err = errors.Join(err, file.Load(&k.record)); err != nil {
		return nil, err
	}
	journals, moved := findJournals(data), k.Dir != now
	for name, m := range k.Marks {
		if moved {
			m = mark{Space: m.Space, Page: m.Page, Change: m.Change}
			k.Marks[name] = m
		}
		err := k.examine(name, func(t *tablespace) error {
			if m.File == (identity{}) {
				return nil
			}
			return journals.check(name, m, t)
		})
		if err != nil {
			return nil, err
		}
	}
	k.Dir = now
	return k, nil
}

// examine checks a file against its mark, and then further. The caller holds mu.
func (k *Keeper) examine(name string, further func(*tablespace) error) error {
	m, marked := k.Marks[name]
	if m.File == (identity{}) {
		k.unmarked[name] = true
	}
	if !marked {
		return nil
	}
	t, err := openTablespace(filepath.Join(k.data, name))
	if err == nil {
		defer t.Close()
		if err = m.check(name, t); err == nil {
			k.recall(name)
			return further(t)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		k.forget(name)
		return nil
	}
	return err
}

// forget notes that a name no longer has the tablespace of its mark. The caller holds mu.
func (k *Keeper) forget(name string) {
	const remembered = 1024
	if k.unmarked[name] = true; !slices.Contains(k.gone, name) {
		k.gone = append(k.gone, name)
	}
	if len(k.gone) > remembered {
		delete(k.Marks, k.gone[0])
		k.gone = k.gone[1:]
	}
}

// recall undoes forget. The caller holds mu.
func (k *Keeper) recall(name string) {
	k.gone = slices.DeleteFunc(k.gone, func(other string) bool { return other == name })
}

// Watch must come before the server starts. If it fails, each Verify examines every file. The caller must Close the Keeper.
func (k *Keeper) Watch() (err error) {
	k.watch, err = newWatch(k.data, k.wake)
	return err
}

// Close ends the watch.
func (k *Keeper) Close() {
	if k.watch != nil {
		k.watch.close()
	}
}

// AwaitNews returns once Verify and MarkNew may have work, and reports whether that was before ctx ended.
func (k *Keeper) AwaitNews(ctx context.Context) bool {
	// A statement makes, renames and deletes several files, which are best looked at together.
	const pollEvery, gatherFor = 2 * time.Second, 10 * time.Millisecond
	if k.watch == nil {
		return sched.Rest(ctx, pollEvery)
	}
	sched.Rest(ctx, gatherFor)
	select {
	case <-k.wake:
		return true
	case <-ctx.Done():
		return false
	}
}

// Recovered must come before the server applies anything, since a tablespace that its recovery has undone may be made again
// under the same name and id.
func (k *Keeper) Recovered(server Server) error {
	k.watch.consult(func(heard *news) { heard.partial = true })
	if err := k.Verify(); err != nil {
		return err
	}
	var undone bool
	k.locked(func() {
		k.server, undone = server, len(k.gone) > 0
		for _, name := range k.gone {
			delete(k.Marks, name)
		}
		k.gone = nil
	})
	if !undone {
		return nil
	}
	return k.store()
}

// Verify returns server.ErrDamaged if a file has been put back before the call.
func (k *Keeper) Verify() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	var heard news
	k.watch.consult(func(all *news) { heard, *all = *all, noNews() })
	names := slices.AppendSeq(slices.Collect(maps.Keys(heard.closed)), maps.Keys(heard.renamed))
	if heard.partial {
		names = slices.AppendSeq(tablespaces(k.data), maps.Keys(k.Marks))
	}
	slices.Sort(names)
	var failure error
	for _, name := range slices.Compact(names) {
		err := k.examine(name, func(t *tablespace) error {
			if heard.closed[name] && !heard.renamed[name] && !heard.partial && k.closedByStranger(name, t) {
				return damage(name, "has been written by another process than the server")
			}
			return nil
		})
		if errors.Is(err, server.ErrDamaged) {
			k.found = err
		} else if err != nil {
			failure = err
			k.watch.consult(func(next *news) { next.partial = true })
		}
	}
	if k.watch != nil && len(names) > 0 && failure == nil {
		sched.Nudge(k.wake)
	}
	return errors.Join(k.found, failure)
}

// closedByStranger is for a file that a writer has closed. The server closes a table's file only to rename it, to delete it, to make
// room for another, or as it dies. In none of those cases does it have the file open afterwards, with no word of a new name between.
func (k *Keeper) closedByStranger(name string, t *tablespace) (stranger bool) {
	if filepath.Ext(name) != ".ibd" || len(k.Marks)-len(k.gone)+len(k.unmarked) >= k.server.OpenFiles/2 {
		return false
	}
	open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", k.server.PID)) // The pattern is sound.
	held := slices.ContainsFunc(open, func(link string) bool {
		info, err := os.Stat(link)
		// A link's permissions are those with which its file was opened. A clone opens the files again, to read them.
		mode, gone := os.Lstat(link)
		return err == nil && gone == nil && os.SameFile(info, t.info) && mode.Mode()&0o200 != 0
	})
	k.watch.consult(func(since *news) { stranger = held && !since.renamed[name] && !since.partial })
	return stranger
}

// MarkNew seals and marks the new files that Verify has come upon.
func (k *Keeper) MarkNew() (err error) {
	var due map[string]bool
	var marked bool
	k.locked(func() { due = maps.Clone(k.unmarked) })
	for name := range due {
		failed := k.markNew(name)
		if marked = marked || failed == nil; !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	if marked {
		err = errors.Join(err, k.store())
	}
	return err
}

func (k *Keeper) markNew(name string) error {
	k.locked(func() { delete(k.unmarked, name) })
	t, err := openTablespace(filepath.Join(k.data, name))
	if err != nil {
		return err
	}
	defer t.Close()
	if !t.begun(name) {
		return fs.ErrNotExist
	}
	k.locked(func() { k.watch.overlook(name, func() { seal(t.Name()) }) })
	if t.info, err = t.Stat(); err != nil {
		return err
	}
	m := mark{Space: t.id, File: t.identity, Pages: t.pages, Modified: t.info.ModTime().UnixNano()}
	m.Sealed, _ = sealed(t.File) // It then goes without.
	// A mark must not be on disk before what it describes.
	if err := t.Sync(); err != nil {
		return err
	}
	k.locked(func() {
		old, known := k.Marks[name]
		if known && old.Space == m.Space {
			if old.File != (identity{}) {
				return
			}
			m.Page, m.Change = old.Page, old.Change
		}
		k.Marks[name] = m
		k.recall(name)
	})
	return nil
}

func (k *Keeper) locked(work func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	work()
}

func (k *Keeper) store() error {
	k.storing.Lock()
	defer k.storing.Unlock()
	var now record
	k.locked(func() { now = record{k.Dir, maps.Clone(k.Marks)} })
	return k.file.Store(now)
}

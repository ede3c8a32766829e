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

	"cellmend/internal/disk"
	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
	"cellmend/internal/sched"
)

// record is what a Keeper stores.
type record struct {
	Dir identity `json:"dir"`
	// Marks is by the file's path in the data directory.
	Marks map[string]mark `json:"marks"`
	// Changes and Ledger have those of the redo log up to the position Followed.
	Changes  changes `json:"changes"`
	Ledger   ledger  `json:"ledger,omitempty"`
	Followed uint64  `json:"followed"`
}

// Server is a server that has recovered.
type Server struct {
	PID int
	// OpenFiles is its innodb_open_files. With about as many tablespaces, it closes some to open others.
	OpenFiles int
}

// sighting is how a file stood when it last passed its checks. It needs none until it, or what is known of its changes, differs.
type sighting struct {
	space   uint32
	changed time.Time
	latest  uint64
}

// Keeper is that of one run of a server.
type Keeper struct {
	data       string
	file       home.Note
	wake, gaps chan struct{}
	watch      *watch

	// The locks are taken in this order. Nothing is synced under mu, since a promotion waits for it.
	marking, storing, mu sync.Mutex
	record
	// unstored says that the record has changed since it was stored, and storeDue that the redo log will soon lack those changes.
	unstored, storeDue bool
	server             Server
	// checkpoint is the redo log's, when that was last read.
	checkpoint uint64
	passed     map[string]sighting
	// unmarked has the files that may need a new mark, and found is the damage that has been found.
	unmarked map[string]bool
	found    error
	// gone has the latest names whose tablespaces have gone. Their marks stay, since a file may be taken away before its copy is put there.
	gone []string
	// dropped has the tablespaces that the server has deleted, and lastGap is when a part of its redo log was last missed.
	dropped map[uint32]bool
	lastGap time.Time

	// writing guards the rest. Written says when the server was last given rows of each table, and tidied when old ones were last taken out.
	writing sync.Mutex
	written map[binlog.Table]time.Time
	tidied  time.Time
}

// Begin stores the record of files of which nothing is known yet. Without a record, they count as damaged.
func Begin(file home.Note) error { return file.Store(record{Marks: map[string]mark{}}) }

// CheckStopped is Open and Sweep, for files on which no server is to start.
func CheckStopped(ctx context.Context, data string, file home.Note, booted time.Time) error {
	k, err := Open(ctx, data, file, booted)
	if err != nil {
		return err
	}
	return k.readLedger(ctx, func() {})
}

// Open returns server.ErrDamaged if a file of a data directory has been put back. It waits until no server runs on that.
// It does not compare the times of files that were written before the machine was booted.
func Open(ctx context.Context, data string, file home.Note, booted time.Time) (*Keeper, error) {
	k := &Keeper{data: data, file: file, wake: make(chan struct{}, 1), gaps: make(chan struct{}, 1)}
	k.Ledger, k.unmarked, k.passed = ledger{}, map[string]bool{}, map[string]sighting{}
	k.dropped, k.written = map[uint32]bool{}, map[binlog.Table]time.Time{}
	dir, err := server.LockData(ctx, data)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	now, err := identify(dir)
	if err = errors.Join(err, file.Load(&k.record)); errors.Is(err, disk.ErrCorrupt) {
		return nil, fmt.Errorf("%w: they can't be checked: %w", server.ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	if k.Marks == nil {
		return nil, fmt.Errorf("%w: they can't be checked, since %s is gone", server.ErrDamaged, file.Path)
	}
	if k.Changes == nil {
		k.beginChanges()
	}
	if k.Dir != now {
		for name, m := range k.Marks {
			k.Marks[name] = mark{Space: m.Space}
		}
	}
	k.Dir = now
	if err := k.follow(); err != nil {
		return nil, err
	}
	journals := findJournals(data, k.checkpoint, booted)
	for _, name := range k.unverified() {
		if err := k.examine(name, func(t *tablespace) error { return journals.check(name, k.Marks[name], t) }); err != nil {
			return nil, err
		}
	}
	if err := k.sample(startSample); err != nil {
		return nil, err
	}
	return k, nil
}

// unverified returns the names whose files have not passed their checks as they are now. The caller holds mu.
func (k *Keeper) unverified() []string {
	names := slices.AppendSeq(slices.AppendSeq(tablespaces(k.data), maps.Keys(k.Marks)), maps.Keys(k.passed))
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		last := k.passed[name]
		info, err := os.Stat(filepath.Join(k.data, name))
		return err == nil && changeTime(info).Equal(last.changed) && k.Changes.latest(last.space) == last.latest
	})
}

// examine checks a file's content, and if it has a mark, checks it against that and then further. The caller holds mu.
func (k *Keeper) examine(name string, further func(*tablespace) error) error {
	err := k.examineOnce(name, further, false)
	if errors.Is(err, server.ErrDamaged) && k.mayHaveBeenFull() {
		return k.examineOnce(name, further, true)
	}
	return err
}

func (k *Keeper) examineOnce(name string, further func(*tablespace) error, full bool) error {
	m, marked := k.Marks[name]
	if delete(k.passed, name); m.File == (identity{}) {
		k.unmarked[name] = true
	}
	t, err := openTablespace(filepath.Join(k.data, name))
	if err == nil {
		defer t.Close()
		if full && marked {
			m = m.afterFailedWrite(t)
			k.Marks[name], k.unstored = m, true
		}
		err = k.checkChanges(name, t)
	}
	if err == nil {
		if k.passed[name] = (sighting{t.id, changeTime(t.info), k.Changes.latest(t.id)}); marked {
			err = k.checkMark(name, m, t, further)
		}
	}
	switch {
	case err == nil:
	case !errors.Is(err, fs.ErrNotExist):
		delete(k.passed, name)
		return err
	case marked:
		k.forget(name)
	}
	return nil
}

func (k *Keeper) checkMark(name string, m mark, t *tablespace, further func(*tablespace) error) error {
	if err := m.check(name, t); err != nil {
		return err
	}
	if err := further(t); err != nil {
		return err
	}
	k.recall(name)
	m.Pages, m.Modified = t.pages, t.info.ModTime().UnixNano()
	k.Marks[name], k.unstored = m, k.unstored || m != k.Marks[name]
	return nil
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

// Watch must come before the server starts. If it fails, the files are polled. The caller must Close the Keeper.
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

// AwaitNews returns once VerifyNews and MarkNew may have work, and reports whether that was before ctx ended.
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
		k.unstored = k.unstored || undone
		for _, name := range k.gone {
			delete(k.Marks, name)
		}
		k.gone = nil
	})
	if !undone {
		return nil
	}
	return k.Store()
}

// Verify returns server.ErrDamaged if a file has been put back before the call.
func (k *Keeper) Verify() error { return k.verify(true) }

// VerifyNews is Verify for only the files that have come, gone or been closed by a writer.
func (k *Keeper) VerifyNews() error { return k.verify(false) }

// Round is Verify, a look at some of the ledger's pages, and Store. It reports whether the server has written anything since the last Store.
func (k *Keeper) Round() (busy bool, err error) {
	began := time.Now()
	if err := k.Verify(); err != nil {
		return true, err
	}
	if err := k.sample(roundSample); err != nil {
		return true, err
	}
	k.locked(func() { busy = k.unstored })
	if err := k.Store(); err != nil {
		return busy, err
	}
	return busy, k.forgetFullDisk(began)
}

func (k *Keeper) verify(all bool) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	var heard news
	k.watch.consult(func(since *news) { heard, *since = *since, noNews() })
	names := slices.AppendSeq(slices.Collect(maps.Keys(heard.closed)), maps.Keys(heard.renamed))
	failure := k.follow()
	if all = all || heard.partial; all {
		names = append(names, k.unverified()...)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		err := k.examine(name, func(t *tablespace) error {
			if heard.closed[name] && !heard.renamed[name] && !heard.partial && k.closedByStranger(name, t) {
				return damage(name, "has been written by another process than the server")
			}
			return nil
		})
		if err != nil && !k.noteDamage(err) {
			failure = err
			k.watch.consult(func(next *news) { next.partial = true })
		}
	}
	if k.found == nil && failure == nil {
		if err := k.findDeleted(); !k.noteDamage(err) {
			failure = err
		}
	}
	if k.found != nil || failure != nil {
		return errors.Join(k.found, failure)
	}
	if all {
		k.prune()
	}
	if k.storeDue = k.storeDue || heard.recycled; k.storeDue || len(k.unmarked) > 0 {
		sched.Nudge(k.wake)
	}
	return nil
}

// noteDamage keeps an error if it is damage, and reports whether it is. The caller holds mu.
func (k *Keeper) noteDamage(err error) bool {
	if !errors.Is(err, server.ErrDamaged) {
		return false
	}
	k.found = err
	sched.Nudge(k.wake)
	return true
}

// prune forgets the changes of tablespaces that have no file, and no mark. Every file must have passed. The caller holds mu.
func (k *Keeper) prune() {
	present := map[uint32]bool{}
	for _, seen := range k.passed {
		present[seen.space] = true
	}
	for _, m := range k.Marks {
		present[m.Space] = true
	}
	maps.DeleteFunc(k.Changes, func(space uint32, _ []change) bool { return !present[space] })
	maps.DeleteFunc(k.dropped, func(space uint32, _ bool) bool { return !present[space] })
	maps.DeleteFunc(k.Ledger, func(space uint32, _ map[uint32]uint64) bool { return !present[space] })
}

// closedByStranger is for a file that a writer has closed. The server closes a file only to rename it, to delete it, to make
// room for another, or as it dies. In none of those cases does it have the file open afterwards, with no word of a new name between.
func (k *Keeper) closedByStranger(name string, t *tablespace) (stranger bool) {
	// The files of its sessions' temporary tables count against its limit too.
	if len(k.Marks)-len(k.gone)+len(k.unmarked)+len(glob(k.data, "#innodb_temp/*")) >= k.server.OpenFiles/2 {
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

// MarkNew seals and marks the new files that have been come upon, and stores the record if that can't wait for a Round.
func (k *Keeper) MarkNew() (err error) {
	k.marking.Lock()
	defer k.marking.Unlock()
	var due map[string]bool
	var urgent bool
	k.locked(func() { due, urgent, k.storeDue = maps.Clone(k.unmarked), k.storeDue, false })
	for name := range due {
		failed := k.markNew(name)
		if urgent = urgent || failed == nil; !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	if urgent {
		err = errors.Join(err, k.Store())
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
	// Sealing modifies a file, so it is done only once.
	var old mark
	if k.locked(func() { old = k.Marks[name] }); old.Space == t.id && old.File != (identity{}) {
		return nil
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
		// If the server has dropped it meanwhile, that may already have been forgotten.
		if now, gone := os.Stat(t.Name()); gone != nil || !os.SameFile(now, t.info) {
			k.unmarked[name], err = true, fs.ErrNotExist
			return
		}
		k.Marks[name], k.unstored = m, true
		k.recall(name)
	})
	return err
}

func (k *Keeper) locked(work func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	work()
}

// Store keeps what has been learned. It should come before the server starts, which deletes the older part of its redo log.
func (k *Keeper) Store() error {
	k.storing.Lock()
	defer k.storing.Unlock()
	var now *record
	k.locked(func() {
		if k.unstored {
			now, k.unstored = &record{k.Dir, maps.Clone(k.Marks), changes{}, k.Ledger.clone(), k.Followed}, false
			for space, list := range k.Changes {
				now.Changes[space] = slices.Clone(list)
			}
		}
	})
	if now == nil {
		return nil
	}
	err := k.file.Store(now)
	k.locked(func() { k.unstored = k.unstored || err != nil })
	return err
}

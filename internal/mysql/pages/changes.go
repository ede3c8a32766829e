package pages

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"cellmend/internal/mysql/redo"
	"cellmend/internal/mysql/server"
	"cellmend/internal/sched"
)

// keptChanges is how many pages are remembered for each tablespace. One would not do, since the server does not write
// its pages in the order of their last changes, and a copy may have been made while it wrote them.
const keptChanges = 16

// change says that a page's file has it with a position in the redo log of at least At.
type change struct {
	Page uint32 `json:"page"`
	At   uint64 `json:"at"`
}

// changes has, by the id of each tablespace, its last changed pages before the checkpoint, with the latest last.
// A tablespace that the server may have written has an entry, even if that is empty.
type changes map[uint32][]change

func (c changes) add(space uint32, next change) {
	list := c[space]
	if i := slices.IndexFunc(list, func(known change) bool { return known.Page == next.Page }); i >= 0 {
		next.At = max(next.At, list[i].At)
		list = slices.Delete(list, i, i+1)
	}
	place, _ := slices.BinarySearchFunc(list, next.At+1, func(known change, at uint64) int { return cmp.Compare(known.At, at) })
	list = slices.Insert(list, place, next)
	c[space] = slices.Delete(list, 0, max(0, len(list)-keptChanges))
}

// note takes a record of the redo log from before the checkpoint.
func (known *record) note(r redo.Record) {
	if r.Effect != redo.Changed {
		known.excuse(r)
	}
	if r.Effect == redo.Changed || r.Effect == redo.Reindexed {
		known.add(r.Space, change{r.Page, r.At + 1})
	}
}

func (known *record) add(space uint32, next change) {
	known.Changes.add(space, next)
	known.Ledger.add(space, next)
}

func (known *record) excuse(r redo.Record) {
	known.Changes.excuse(r)
	known.Ledger.excuse(r)
}

// excuse drops the changes that the server need no longer write, because of a record.
func (c changes) excuse(r redo.Record) {
	c[r.Space] = slices.DeleteFunc(c[r.Space], func(known change) bool {
		if r.Effect == redo.Reset {
			return known.At <= r.At && known.Page == r.Page
		}
		return known.At <= r.At && r.Effect != redo.Changed
	})
}

// latest is 0 if no change is known.
func (c changes) latest(space uint32) uint64 {
	if list := c[space]; len(list) > 0 {
		return list[len(list)-1].At
	}
	return 0
}

func (c changes) check(name string, m mark, t *tablespace) error {
	list, written := c[t.id]
	if !written && filepath.Ext(name) == ".ibd" && m.rewritten(t) {
		return damage(name, "has been written, though the server has changed nothing in it")
	}
	return t.has(name, list)
}

// has fails if the file lacks one of some changes.
func (t *tablespace) has(name string, list []change) error {
	for _, known := range list {
		page := int64(known.Page)
		if name == systemFile && page >= t.pages {
			continue // That tablespace may go on in further files.
		}
		has, err := t.lastChange(page)
		if err == nil && has < known.At {
			// The first read may have met a write that was half done.
			if has, err = t.lastChange(page); err == nil && has < known.At {
				return damage(name, fmt.Sprintf("is older than it was: its page %d is from position %d, before %d", page, has, known.At))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// beginChanges is for a record that has no list of changes. Its maker did not follow the redo log, so the server may have written any file since.
func (k *Keeper) beginChanges() {
	k.Changes = changes{}
	for name, m := range k.Marks {
		if m.Change > 0 {
			k.Changes.add(m.Space, change{m.Page, m.Change})
		}
		m.Page, m.Change = 0, 0
		k.Marks[name] = m
	}
	if len(k.Marks) > 0 {
		k.noteGap()
	}
}

// follow reads the redo log up to its checkpoint. The caller holds mu.
func (k *Keeper) follow() error {
	log, err := redo.Open(k.data)
	if err != nil {
		return err
	}
	defer log.Close()
	if log.Checkpoint <= k.checkpoint {
		return nil
	}
	progress, err := log.Scan(cmp.Or(k.Followed, log.Checkpoint), log.Checkpoint, func(r redo.Record) { k.note(r); k.noteDropped(r) })
	if k.Ledger.trim(); err != nil {
		return err
	}
	k.checkpoint, k.Followed, k.unstored = log.Checkpoint, progress.Next, true
	if progress.Gap {
		k.noteGap()
	}
	return nil
}

// noteGap allows that the server may have written any tablespace. The caller holds mu.
func (k *Keeper) noteGap() {
	clear(k.Ledger) // What was missed may have excused a page that has not been read yet.
	for _, m := range k.Marks {
		k.Changes.excuse(redo.Record{Effect: redo.Changed, Space: m.Space})
	}
	k.lastGap = time.Now()
	sched.Nudge(k.gaps)
}

// Gaps is signalled when the Keeper has missed a part of the redo log. A Scrub makes up for that.
func (k *Keeper) Gaps() <-chan struct{} { return k.gaps }

// checkChanges finds a file that lacks a change which no recovery would repeat. The caller holds mu.
func (k *Keeper) checkChanges(name string, t *tablespace) error {
	return k.unlessExcused(name, t, func() error { return k.Changes.check(name, k.Marks[name], t) })
}

// unlessExcused returns the outcome of a check of a file's pages. The caller holds mu.
func (k *Keeper) unlessExcused(name string, t *tablespace, check func() error) error {
	if !t.begun(name) {
		return nil
	}
	if err := check(); !errors.Is(err, server.ErrDamaged) {
		return err
	}
	// The rest of the log may explain it.
	if err := k.scanAhead(k.excuse); err != nil {
		return err
	}
	return check()
}

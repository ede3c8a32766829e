package pages

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cellmend/internal/mysql/redo"
)

// ledgerPages is how many pages a ledger keeps, which is 256 MiB of them at the usual size.
const ledgerPages = 1 << 14

// readAtOnce is how many pages the disk is asked for side by side.
const readAtOnce = 256

// These are how long a Round and a start read the ledger's pages. Whatever passes the data on reads them all.
const roundSample, startSample = 50 * time.Millisecond, 2 * time.Second

// ledger is like changes, but for the last changed pages of all tablespaces together, and far more of them. It finds a single page that
// has gone back in a file that is otherwise whole. It has each page's position by the id of its tablespace and its number.
type ledger map[uint32]map[uint32]uint64

func (l ledger) add(space uint32, next change) {
	if l[space] == nil {
		l[space] = map[uint32]uint64{}
	}
	l[space][next.Page] = max(next.At, l[space][next.Page])
}

func (l ledger) excuse(r redo.Record) {
	if r.Effect == redo.Reset {
		if l[r.Space][r.Page] <= r.At {
			delete(l[r.Space], r.Page)
		}
	} else if r.Effect != redo.Changed {
		maps.DeleteFunc(l[r.Space], func(_ uint32, at uint64) bool { return at <= r.At })
	}
}

// trim drops the oldest changes once there are clearly too many.
func (l ledger) trim() {
	var count int
	for _, pages := range l {
		count += len(pages)
	}
	if count < ledgerPages+ledgerPages/4 {
		return
	}
	positions := make([]uint64, 0, count)
	for _, pages := range l {
		positions = slices.AppendSeq(positions, maps.Values(pages))
	}
	slices.Sort(positions)
	for _, pages := range l {
		maps.DeleteFunc(pages, func(_ uint32, at uint64) bool { return at <= positions[count-ledgerPages-1] })
	}
}

func (l ledger) clone() ledger {
	copied := ledger{}
	for space, pages := range l {
		copied[space] = maps.Clone(pages)
	}
	return copied
}

// Sweep is Verify, and then reads every page of the ledger. It calls advanced as it goes.
func (k *Keeper) Sweep(ctx context.Context, advanced func()) error {
	if err := k.Verify(); err != nil {
		return err
	}
	return k.readLedger(ctx, advanced)
}

func (k *Keeper) readLedger(ctx context.Context, advanced func()) error {
	for name, pages := range k.ledgerInTurn(readAtOnce) {
		if err := errors.Join(ctx.Err(), k.sweepPages(name, pages)); err != nil {
			return err
		}
		advanced()
	}
	return nil
}

// sample reads the ledger's pages for at most some time.
func (k *Keeper) sample(patience time.Duration) error {
	// These are read however crowded the machine is.
	const leastPages = 128
	deadline, read := time.Now().Add(patience), 0
	for name, pages := range k.ledgerInTurn(keptChanges) {
		if read += len(pages); read > leastPages && time.Now().After(deadline) {
			break
		}
		if err := k.sweepPages(name, pages); err != nil {
			return err
		}
	}
	return nil
}

// ledgerInTurn yields its pages with their files, some at a time. It begins with the users' tables that were written last.
func (k *Keeper) ledgerInTurn(atOnce int) iter.Seq2[string, []uint32] {
	var files map[string]sighting
	k.locked(func() { files = maps.Clone(k.passed) })
	newestFirst := func(a, b string) int {
		return cmp.Or(strings.Count(b, "/")-strings.Count(a, "/"), files[b].changed.Compare(files[a].changed))
	}
	return func(yield func(string, []uint32) bool) {
		for _, name := range slices.SortedFunc(maps.Keys(files), newestFirst) {
			pages := k.pagesOf(name)
			// Samples must not all read the same ones.
			rand.Shuffle(len(pages), func(i, j int) { pages[i], pages[j] = pages[j], pages[i] })
			for some := range slices.Chunk(pages, atOnce) {
				if !yield(name, some) {
					return
				}
			}
		}
	}
}

// pagesOf returns those of a file that are in the ledger.
func (k *Keeper) pagesOf(name string) (pages []uint32) {
	k.locked(func() { pages = slices.Collect(maps.Keys(k.Ledger[k.passed[name].space])) })
	return pages
}

// sweepPages checks some of a file's against the ledger.
func (k *Keeper) sweepPages(name string, pages []uint32) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	t, err := openTablespace(filepath.Join(k.data, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer t.Close()
	t.prefetch(pages)
	err = k.unlessExcused(name, t, func() error {
		list := make([]change, len(pages))
		for i, page := range pages {
			list[i] = change{page, k.Ledger[t.id][page]}
		}
		return t.has(name, list)
	})
	k.noteDamage(err)
	return err
}

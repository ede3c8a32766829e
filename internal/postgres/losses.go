package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// lossesFile is beside the data, so that a whole copy takes its place too.
const lossesFile = current + "/losses"

// losses is the evidence against a server's files. It is stored, and no later look that finds nothing clears it,
// since replay hides a loss by making the file anew. Only new data does that, or a primary's dropping what was lost.
type losses struct {
	// Why is a loss that belongs to no one relation.
	Why string `json:"why"`
	// Removed is what version 0.2 stored beside Why.
	Removed map[uint32][]uint32 `json:"removed,omitempty"`
	// Files is replaced, never modified.
	Files []loss `json:"files,omitempty"`
}

// loss is something that is wrong with a relation's file. That is the server's own doing, unless the catalog still names the file.
type loss struct {
	File wal.File `json:"file"`
	What string   `json:"what"`
	// Holds names the relation, once the catalog has.
	Holds string `json:"holds,omitempty"`
}

func lostFile(file wal.File, name string) loss {
	return loss{File: file, What: "it has lost the file " + name}
}

func (l *losses) why() string {
	if i := slices.IndexFunc(l.Files, func(f loss) bool { return f.Holds != "" }); i >= 0 && l.Why == "" {
		return fmt.Sprintf("%v: %s, which holds %s", server.ErrDamaged, l.Files[i].What, l.Files[i].Holds)
	}
	return l.Why
}

// doubt returns the first thing that is wrong with a file, whether or not a catalog has confirmed it, or nil.
func (l *losses) doubt() error {
	if len(l.Files) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s, and its catalog can't be asked whether that matters", server.ErrDamaged, l.Files[0].What)
}

func (l *losses) empty() bool { return l.Why == "" && len(l.Files) == 0 }

// add takes what was found. No catalog has a say in a file that is no relation's.
func (l *losses) add(found ...loss) {
	known := map[wal.File]bool{}
	for _, f := range l.Files {
		known[f.File] = true
	}
	for _, f := range found {
		if !f.File.IsRelation() {
			l.condemn(fmt.Errorf("%w: %s", server.ErrDamaged, f.What))
		} else if !known[f.File] {
			l.Files, known[f.File] = append(slices.Clip(l.Files), f), true
		}
	}
}

func (l *losses) condemn(why error) { l.Why = cmp.Or(l.Why, why.Error()) }

// loadLosses is for data that has just become current.
func (e *Engine) loadLosses() error {
	var stored losses
	content, err := e.home.ReadFile(lossesFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err == nil {
		if err := unseal("the list of its lost files", content, &stored); err != nil {
			stored.condemn(fmt.Errorf("%w: %w", server.ErrDamaged, err))
		}
	}
	e.set(func() { e.health.evidence = evidence{losses: stored} })
	return nil
}

// amendLosses changes the losses at once, and then stores them. After a failure, the next call stores them too.
func (e *Engine) amendLosses(change func(*losses)) error {
	e.noting.Lock()
	defer e.noting.Unlock()
	var was, now losses
	var unstored, primary bool
	e.set(func() {
		h := &e.health
		was = h.losses
		change(&h.losses)
		now = h.losses
		h.unstored = h.unstored || was.Why != now.Why || !slices.Equal(was.Files, now.Files)
		unstored, primary = h.unstored, e.leading
	})
	if !unstored {
		return nil
	}
	if why := now.why(); why != was.why() && why != "" {
		e.opts.Log.Error("the server has lost files", "error", why)
		// A standby's readers would be shown a table without its rows. A primary's clients stay, to drop that table if no replica can take over.
		if was.why() == "" && !primary {
			e.front.Drop()
		}
	}
	var err error
	if now.empty() {
		err = errors.Join(e.home.RemoveAll(lossesFile), e.home.Sync(current))
	} else {
		err = e.home.Put(lossesFile, seal(now))
	}
	if err != nil {
		return fmt.Errorf("recording what the server has lost: %w", e.checkSync(err))
	}
	e.get(func() { e.health.unstored = false })
	return nil
}

// forgetLosses is for files that have been replaced.
func (e *Engine) forgetLosses() error {
	e.get(func() { e.health.failing, e.health.locked, e.health.failure = nil, nil, nil })
	return e.amendLosses(func(l *losses) { *l = losses{} })
}

// damage is the evidence against the server's files, or nil. The caller holds mu.
func (e *Engine) damage() error {
	if why := e.health.losses.why(); why != "" {
		return errors.New(why)
	}
	if e.server.closed {
		// No catalog can be asked until the server opens, which may be only at its promotion.
		if doubt := e.health.losses.doubt(); doubt != nil {
			return doubt
		}
	}
	if e.beyondStarting() {
		return e.health.failure
	}
	return e.health.failing
}

// DistrustFiles implements guard.FileKeeper.
func (e *Engine) DistrustFiles(why string) error {
	return e.outside(func() error {
		return e.amendLosses(func(l *losses) { l.condemn(fmt.Errorf("%w: %s", server.ErrDamaged, why)) })
	})
}

// AcceptDamage implements guard.FileKeeper.
func (e *Engine) AcceptDamage() error {
	return e.outside(func() error {
		e.get(func() { e.health.accepted = true })
		return e.forgetLosses()
	})
}

// vouchForFiles returns the evidence against the server's files, after a new and thorough look. That is waited for only while
// the server's recovery or the measuring advances, and a moment longer, since a lock on a catalog or a server that takes no session can hold it up for ever.
// What no catalog has excused by then counts.
func (e *Engine) vouchForFiles(ctx context.Context) (damage error) {
	var measured, enough uint64
	e.get(func() { measured, enough = e.health.measured, e.health.measurements+2 }) // one may be under way
	ctx, cancel := whileAdvancing(ctx, vouchPatience, func() (progress uint64) {
		e.get(func() {
			// Whoever waits for a promotion or a copy sees this as its progress too.
			if h := &e.health; h.measured != measured && h.measurements < enough {
				measured, h.recovered = h.measured, h.recovered+1
			}
			progress = e.health.recovered + uint64(min(e.server.replayed, e.server.resumeAt))
		})
		return progress
	})
	defer cancel()
	var mine uint64
	e.set(func() { e.health.asked++; mine = e.health.asked })
	_ = e.await(ctx, func() bool { // either way, what is known decides
		h := &e.health
		known := e.damage()
		damage = cmp.Or(known, h.losses.doubt())
		return known != nil || e.server.fault != "" || damage == nil && (h.answered >= mine || !e.judgeable())
	})
	return damage
}

package integrity

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// Losses is the evidence against a server's files. It is stored, and no later look that finds nothing clears it,
// since replay hides a loss by making the file anew. Only new data does that, or a primary's dropping what was lost.
type Losses struct {
	// Why is a loss that belongs to no one relation.
	Why string `json:"why"`
	// Removed is what version 0.2 stored beside Why.
	Removed map[uint32][]uint32 `json:"removed,omitempty"`
	// Files is replaced, never modified.
	Files []Loss `json:"files,omitempty"`
}

// Loss is something that is wrong with a relation's file. That is the server's own doing, unless the catalog still names the file.
type Loss struct {
	File wal.File `json:"file"`
	What string   `json:"what"`
	// Holds names the relation, once the catalog has.
	Holds string `json:"holds,omitempty"`
}

func lostFile(file wal.File, name string) Loss {
	return Loss{File: file, What: "it has lost the file " + name}
}

func (l Losses) why() string {
	if i := slices.IndexFunc(l.Files, func(f Loss) bool { return f.Holds != "" }); i >= 0 && l.Why == "" {
		return fmt.Sprintf("%v: %s, which holds %s", server.ErrDamaged, l.Files[i].What, l.Files[i].Holds)
	}
	return l.Why
}

// Doubt returns the first thing that is wrong with a file, whether or not a catalog has confirmed it, or nil.
func (l Losses) Doubt() error {
	if len(l.Files) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s, and its catalog can't be asked whether that matters", server.ErrDamaged, l.Files[0].What)
}

// Empty reports whether nothing is even doubted.
func (l Losses) Empty() bool { return l.Why == "" && len(l.Files) == 0 }

// add takes what was found. No catalog has a say in a file that is no relation's.
func (l *Losses) add(found ...Loss) {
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

func (l *Losses) condemn(why error) { l.Why = cmp.Or(l.Why, why.Error()) }

// beside returns the name of one of the Checker's own files.
func (c *Checker) beside(name string) string { return filepath.Join(filepath.Dir(c.opts.Data), name) }

const lossesFile = "losses"

// readLosses condemns the data if the list is damaged, or is expected and gone.
func readLosses(home *server.Home, data string, expected bool) (stored Losses, _ error) {
	content, err := home.ReadFile(filepath.Join(filepath.Dir(data), lossesFile))
	if errors.Is(err, fs.ErrNotExist) {
		if expected {
			stored.condemn(fmt.Errorf("%w: it has lost the list of its lost files", server.ErrDamaged))
		}
		return stored, nil
	} else if err != nil {
		return stored, err
	}
	if err := sealed.Decode("the list of its lost files", content, &stored); err != nil {
		stored.condemn(fmt.Errorf("%w: %w", server.ErrDamaged, err))
	}
	return stored, nil
}

// HoldLosses keeps them from changing until release is called. A change calls NoteLosses, so this comes before any lock that that takes.
func (c *Checker) HoldLosses() (release func()) {
	c.amending.Lock()
	return c.amending.Unlock
}

// Load reads the losses of data that has just become current, and forgets all else. Its argument is as in the data's Snapshot.
// The caller has called HoldLosses.
func (c *Checker) Load(hasLosses bool) error {
	stored, err := readLosses(c.opts.Home, c.opts.Data, hasLosses)
	if err != nil {
		return err
	}
	c.unstored = false
	c.locked(func() {
		c.findings, c.accepted, c.forgiven = Findings{Losses: stored, LogNeeded: c.findings.LogNeeded}, false, 0
	})
	c.opts.Replica.Wake()
	return nil
}

// Amend changes the losses at once, and then stores them. After a failure, the next call stores them too.
func (c *Checker) Amend(change func(*Losses)) error {
	c.amending.Lock()
	defer c.amending.Unlock()
	was := c.Findings().Losses
	now := was
	change(&now)
	if c.unstored = c.unstored || was.Why != now.Why || !slices.Equal(was.Files, now.Files); !c.unstored {
		return nil
	}
	c.locked(func() { c.findings.Losses = now })
	if c.opts.Replica.Wake(); c.onlyLooks {
		return nil
	}
	if why := now.why(); why != was.why() && why != "" {
		c.opts.Log.Error("the server has lost files", "error", why)
		// A standby's readers would be shown a table without its rows. A primary's clients stay, to drop that table if no replica can take over.
		if was.why() == "" && !c.opts.Replica.Snapshot().Leading {
			c.opts.Replica.DropClients()
		}
	}
	if err := c.storeLosses(now); err != nil {
		return fmt.Errorf("recording what the server has lost: %w", c.opts.Replica.CheckSync(err))
	}
	c.unstored = false
	return nil
}

// storeLosses never leaves the replica's note that there is a list without the list.
func (c *Checker) storeLosses(now Losses) error {
	home, name := c.opts.Home, c.beside(lossesFile)
	if now.Empty() {
		if err := c.opts.Replica.NoteLosses(false); err != nil {
			return err
		}
		return errors.Join(home.RemoveAll(name), home.Sync(filepath.Dir(name)))
	}
	if err := home.Put(name, sealed.Encode(now)); err != nil {
		return err
	}
	return c.opts.Replica.NoteLosses(true)
}

// Forget clears the losses that have been found. It is called once the server's files have been replaced.
func (c *Checker) Forget() error {
	c.locked(func() { c.findings.Failing, c.findings.Locked = nil, nil })
	return c.Amend(func(l *Losses) { *l = Losses{} })
}

// Distrust takes the files for damaged, on evidence from elsewhere.
func (c *Checker) Distrust(why string) error {
	return c.Amend(func(l *Losses) { l.condemn(fmt.Errorf("%w: %s", server.ErrDamaged, why)) })
}

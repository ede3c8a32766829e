package pages

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// A round reads at most roundPages, and shares them among at most roundFiles.
const roundPages, roundFiles = 128, 8

// sweep is how far the reading of a file has got. Read counts the pages since it was last modified, and is -1 once that is all of them.
type sweep struct {
	modified   time.Time
	next, read int64
}

// Round reads some pages of the files that have changed, and reports whether there were any.
func (k *Keeper) Round() (busy bool, err error) {
	due := k.survey()
	if len(due) == 0 {
		return false, nil
	}
	for _, name := range due {
		if failed := k.read(name, roundPages/int64(len(due))); !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	return true, errors.Join(err, k.store())
}

// survey returns some of the files that have pages to read, at random.
func (k *Keeper) survey() (due []string) {
	sweeps := map[string]*sweep{}
	for _, name := range tablespaces(k.data) {
		info, err := os.Stat(filepath.Join(k.data, name))
		if err != nil {
			continue
		}
		s := k.sweeps[name]
		if s == nil {
			// What was written before its mark was made is not worth the reading of every file at each start.
			s = &sweep{read: -1}
			k.locked(func() { s.modified = time.Unix(0, k.Marks[name].Modified) })
		}
		if sweeps[name] = s; !s.modified.Equal(info.ModTime()) {
			s.modified, s.read = info.ModTime(), 0
		}
	}
	k.sweeps = sweeps
	for name, s := range sweeps {
		if s.read >= 0 && len(due) < roundFiles {
			due = append(due, name)
		}
	}
	return due
}

// read moves a file's mark to the newest of its next few pages.
func (k *Keeper) read(name string, pages int64) error {
	var known mark
	k.locked(func() { known = k.Marks[name] })
	t, err := openTablespace(filepath.Join(k.data, name))
	if err != nil {
		return err
	}
	defer t.Close()
	if err := known.check(name, t); err != nil || known.File == (identity{}) {
		return err
	}
	s, newest := k.sweeps[name], known
	newest.Pages, newest.Modified = t.pages, t.info.ModTime().UnixNano()
	for range min(pages, t.pages-s.read) {
		page := s.next % t.pages
		change, err := t.lastChange(page)
		if err != nil {
			return err
		}
		if s.next, s.read = page+1, s.read+1; change > newest.Change {
			newest.Page, newest.Change = page, change
		}
	}
	if s.read >= t.pages {
		s.read = -1
	}
	if newest == known {
		return nil
	}
	// The first read may have met a write half done. And a mark must not be on disk before its page is.
	again, err := t.lastChange(newest.Page)
	if err = errors.Join(err, t.Sync()); err != nil {
		return err
	}
	newest.Change = min(newest.Change, again)
	k.locked(func() {
		if k.Marks[name] == known {
			k.Marks[name] = newest
		}
	})
	return nil
}

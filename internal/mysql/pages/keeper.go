package pages

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
)

// A round reads at most roundPages, and shares them among at most roundFiles.
const roundPages, roundFiles = 1024, 32

// mark is the newest page that a file is known to have on disk.
type mark struct {
	Space  uint32 `json:"space"`
	Page   int64  `json:"page"`
	Change uint64 `json:"change"`
}

// sweep is how far the reading of a file has got. Read counts the pages since it was last modified, and is -1 once that is all of them.
type sweep struct {
	modified   time.Time
	next, read int64
}

// Keeper is that of one run of a server. It is not for concurrent use.
type Keeper struct {
	data string
	file home.Note
	// Both are by the file's path in the data directory.
	marks  map[string]mark
	sweeps map[string]*sweep
}

// Open reads the marks of a data directory from their file.
func Open(data string, file home.Note) (*Keeper, error) {
	k := &Keeper{data: data, file: file, marks: map[string]mark{}}
	return k, file.Load(&k.marks)
}

// Check returns server.ErrDamaged if a file has gone backward. No server may be running.
func (k *Keeper) Check() error {
	for name, m := range k.marks {
		if err := k.check(name, m); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// check returns fs.ErrNotExist if the tablespace has gone. The server knows whether that is right.
func (k *Keeper) check(name string, m mark) error {
	t, err := openTablespace(filepath.Join(k.data, name))
	if err != nil {
		return err
	}
	defer t.Close()
	if t.id != m.Space {
		return fs.ErrNotExist
	}
	change, err := t.lastChange(m.Page)
	if err == nil && change < m.Change {
		err = fmt.Errorf("%w: %s is older than it was", server.ErrDamaged, name)
	}
	return err
}

// Recovered drops the marks that no longer hold. It must come before the server applies anything, since a
// tablespace that its recovery has undone may be made again under the same name and id.
func (k *Keeper) Recovered() error {
	before := len(k.marks)
	if maps.DeleteFunc(k.marks, func(name string, m mark) bool { return k.check(name, m) != nil }); len(k.marks) == before {
		return nil
	}
	return k.file.Store(k.marks)
}

// Round reads some pages of the files that have changed, and reports whether there were any.
func (k *Keeper) Round() (busy bool, err error) {
	before, due := maps.Clone(k.marks), k.survey()
	maps.DeleteFunc(k.marks, func(name string, _ mark) bool { return k.sweeps[name] == nil })
	for _, name := range due {
		if failed := k.read(name, roundPages/int64(len(due))); !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	if !maps.Equal(before, k.marks) {
		err = errors.Join(err, k.file.Store(k.marks))
	}
	return len(due) > 0, err
}

// survey returns some of the files that have pages to read, at random.
func (k *Keeper) survey() (due []string) {
	names, _ := fs.Glob(os.DirFS(k.data), "*/*.ibd") // The pattern is sound.
	sweeps := map[string]*sweep{}
	for _, name := range names {
		info, err := os.Stat(filepath.Join(k.data, name))
		if err != nil {
			continue
		}
		s := k.sweeps[name]
		if s == nil {
			s = new(sweep)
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

func (k *Keeper) read(name string, pages int64) error {
	t, err := openTablespace(filepath.Join(k.data, name))
	if err != nil {
		return err
	}
	defer t.Close()
	s, newest := k.sweeps[name], mark{Space: t.id}
	if k.marks[name].Space == t.id {
		newest = k.marks[name]
	}
	known := newest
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
	if newest == known || t.id == 0 {
		return nil
	}
	// The first read may have met a write half done. And a mark must not be on disk before its page is.
	again, err := t.lastChange(newest.Page)
	if err = errors.Join(err, t.Sync()); err == nil {
		newest.Change = min(newest.Change, again)
		k.marks[name] = newest
	}
	return err
}

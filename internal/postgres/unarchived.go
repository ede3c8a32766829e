package postgres

import (
	"archive/tar"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// unarchivedDir keeps the files that the archive would not take. It may have them
// already, but a refusal is no proof. It lies outside the data, so a whole copy only adds to it.
// A follower sets aside what its primary has, from its own log, before it trims that.
const unarchivedDir = "unarchived"

const (
	// maxListed bounds each list of names in a mark, which goes with every chunk.
	maxListed = 32
	// clearedFor is how long a mark says that a file is no longer set aside. A follower that is away for longer raises an alert about its copy.
	clearedFor = 10 * time.Minute
)

func unarchivedPath(name string) string { return unarchivedDir + "/" + name }

// setAside keeps a copy of a file, so that the mark can pass it and the log be trimmed.
func (a *arrears) setAside(file *owed) error {
	err := a.e.putAside(file.name, func() ([]byte, error) { return a.e.home.ReadFile(serverWALDir + "/" + file.name) })
	if err != nil {
		return err
	}
	file.aside, a.aside = true, append(a.aside, file)
	return nil
}

// putAside leaves a copy that is there already.
func (e *Engine) putAside(name string, read func() ([]byte, error)) error {
	e.settingAside.Lock()
	defer e.settingAside.Unlock()
	if has, err := e.exists(unarchivedPath(name)); has || err != nil {
		return err
	}
	content, err := read()
	if err == nil {
		err = errors.Join(e.home.MkdirAll(unarchivedDir, 0o755), e.home.Sync("."))
	}
	if err != nil {
		return err
	}
	return e.home.Put(unarchivedPath(name), content)
}

// listAside gives the two lists of a mark.
func (a *arrears) listAside() (aside, cleared string) {
	var names []string
	for _, file := range a.aside {
		names = append(names, file.name)
	}
	if slices.Sort(names); time.Since(a.clearedAt) > clearedFor {
		a.cleared = nil
	}
	newest := func(names []string) string { return strings.Join(names[max(0, len(names)-maxListed):], " ") }
	return newest(names), newest(a.cleared)
}

// followAside does to this replica's copies what the latest mark says, and reports whether that mark may now be stored.
// A history file needs no copy, since every ledger can give it.
func (e *Engine) followAside(v view) (done bool, err error) {
	done, stored := true, strings.Fields(v.Archived.Aside)
	for _, name := range without(strings.Fields(v.archived.Aside), stored) {
		_, start, segment := v.SegmentSize.ParseName(name)
		switch end := start + wal.LSN(v.SegmentSize); {
		case !segment || start < v.log.Start():
		case end > v.end:
			done = false
		case name == e.serverWAL(v.eraAt(end).Timeline).Name(start):
			failed := e.putAside(name, func() ([]byte, error) {
				content, err := e.soundSegment(v, start)
				return content, errors.Join(err, e.unchanged(v))
			})
			if errors.Is(failed, errDamagedSegment) {
				e.opts.Log.Error("a segment that the archive has refused can't be set aside here", "error", failed)
			} else if failed != nil {
				done, err = false, errors.Join(err, failed)
			}
		}
	}
	for _, name := range e.unarchived() {
		if slices.Contains(strings.Fields(v.archived.Cleared), name) {
			err = errors.Join(err, e.home.RemoveAll(unarchivedPath(name)))
		}
	}
	return done, err
}

// writeUnarchived adds the files that are set aside to a whole copy.
func (e *Engine) writeUnarchived(out *tar.Writer) error {
	if err := out.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: unarchivedDir}); err != nil {
		return err
	}
	for _, name := range e.unarchived() {
		content, err := e.home.ReadFile(unarchivedPath(name))
		if err == nil {
			err = writeFile(out, unarchivedPath(name), content)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // the archive may just have taken it
			return err
		}
	}
	return nil
}

// takeUnarchived keeps those that a whole copy has brought.
func (e *Engine) takeUnarchived() error {
	dir := filepath.Join(incoming, unarchivedDir)
	for _, name := range namesIn(e.home, dir) {
		if err := e.putAside(name, func() ([]byte, error) { return e.home.ReadFile(filepath.Join(dir, name)) }); err != nil {
			return err
		}
	}
	return e.home.RemoveAll(dir)
}

// tidyAside forgets the files that the archive has taken after all, or that an operator has deleted.
func (a *arrears) tidyAside() (err error) {
	a.aside = slices.DeleteFunc(a.aside, func(file *owed) bool {
		if file.archived {
			err = errors.Join(err, a.e.home.RemoveAll(unarchivedPath(file.name)))
		}
		kept, failed := a.e.exists(unarchivedPath(file.name))
		gone := failed == nil && !kept && !file.offered
		if gone {
			a.cleared, a.clearedAt = append(a.cleared, file.name), time.Now()
		}
		return gone
	})
	return err
}

// unarchived lists the files that have been set aside.
func (e *Engine) unarchived() []string { return namesIn(e.home, unarchivedDir) }

// namesIn lists the WAL files in a directory, and no draft of one.
func namesIn(home *server.Home, dir string) (names []string) {
	paths, _ := fs.Glob(home.FS(), dir+"/[0-9A-F]*") // the pattern is sound
	for _, path := range paths {
		names = append(names, filepath.Base(path))
	}
	return names
}

// unarchivedAlert tells an operator of them. A follower leaves to its primary those that both have.
func (e *Engine) unarchivedAlert() []string {
	names := e.unarchived()
	e.get(func() {
		if !e.leading {
			names = without(names, strings.Fields(e.archived.Aside+" "+e.archived.Cleared))
		}
	})
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the WAL archive refuses %s and any others in %s: compare each with the archive's, which may be missing or cut short, put that right by hand, and then delete them", names[0], e.home.Path(unarchivedDir))}
}

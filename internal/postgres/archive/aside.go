package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"cellmend/internal/engine/fileset"
	"cellmend/internal/postgres/server"
)

// AsideDir holds the files that are set aside. It lies outside the data, so a whole copy only adds to it.
const AsideDir = "unarchived"

const (
	// maxListed bounds each list of names in a mark, which goes with every chunk.
	maxListed = 32
	// clearedFor is how long a mark says that a file is no longer set aside.
	// A follower that is away for longer raises an alert about its copy.
	clearedFor = 10 * time.Minute
)

// Aside keeps the files that the archive would not take. It may have them already, but a refusal is no proof.
// A follower sets aside what its primary has, from its own log, before it trims that.
type Aside struct {
	home *server.Home
	// adding is held to add a file.
	adding sync.Mutex
}

func asidePath(name string) string { return AsideDir + "/" + name }

// Names lists the files that are set aside.
func (s *Aside) Names() []string { return namesIn(s.home, AsideDir) }

// namesIn lists the WAL files in a directory, and no draft of one.
func namesIn(home *server.Home, dir string) (names []string) {
	paths, _ := fs.Glob(home.FS(), dir+"/[0-9A-F]*") // the pattern is sound
	for _, path := range paths {
		names = append(names, filepath.Base(path))
	}
	return names
}

// put leaves a copy that is there already.
func (s *Aside) put(name string, read func() ([]byte, error)) error {
	s.adding.Lock()
	defer s.adding.Unlock()
	if has, err := s.home.Exists(asidePath(name)); has || err != nil {
		return err
	}
	content, err := read()
	if err == nil {
		err = errors.Join(s.home.MkdirAll(AsideDir, 0o755), s.home.Sync("."))
	}
	if err != nil {
		return err
	}
	return s.home.Put(asidePath(name), content)
}

// each passes over a file that the archive has just taken.
func (s *Aside) each(visit func(name string, content []byte) error) error {
	for _, name := range s.Names() {
		content, err := s.home.ReadFile(asidePath(name))
		if err == nil {
			err = visit(name, content)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// AddToCopy lists the files in a whole copy.
func (s *Aside) AddToCopy(offer *fileset.Offer) error {
	if err := offer.AddDir(AsideDir); err != nil {
		return err
	}
	return s.each(func(name string, content []byte) error { return offer.AddBytes(asidePath(name), content) })
}

// TakeFromCopy moves the files out of a whole copy, which has been unpacked in that directory.
func (s *Aside) TakeFromCopy(unpacked string) error {
	dir := filepath.Join(unpacked, AsideDir)
	for _, name := range namesIn(s.home, dir) {
		if err := s.put(name, func() ([]byte, error) { return s.home.ReadFile(filepath.Join(dir, name)) }); err != nil {
			return err
		}
	}
	return s.home.RemoveAll(dir)
}

// FollowAside does to this replica's copies what a mark says, and reports whether that mark may now be stored.
// A history file needs no copy, since every log can give it.
func (a *Archive) FollowAside(l Log, mark Mark) (done bool, err error) {
	done, stored := true, strings.Fields(l.Stored.Aside)
	for name := range strings.FieldsSeq(mark.Aside) {
		switch _, start, segment := l.Size.ParseName(name); {
		case slices.Contains(stored, name) || !segment || start < l.Files.Start():
		case l.segmentEnd(start) > l.End:
			done = false
		case name == l.segmentName(start):
			failed := a.Aside.put(name, func() ([]byte, error) {
				content, err := a.Queue.SoundSegment(l, start)
				if a.replica.Log().Rewrites != l.Rewrites {
					return nil, errors.New("the log was cut or replaced while it was read")
				}
				return content, err
			})
			if errors.Is(failed, ErrDamaged) {
				a.log.Error("a segment that the archive has refused can't be set aside here", "error", failed)
			} else if failed != nil {
				done, err = false, errors.Join(err, failed)
			}
		}
	}
	for _, name := range a.Aside.Names() {
		if slices.Contains(strings.Fields(mark.Cleared), name) {
			err = errors.Join(err, a.home.RemoveAll(asidePath(name)))
		}
	}
	return done, err
}

// AsideAlerts tells an operator of the files that are set aside. A follower leaves to its primary those that both have.
func (a *Archive) AsideAlerts() []string {
	names := a.Aside.Names()
	if mark := a.Mark(); !a.replica.Log().Leading {
		listed := strings.Fields(mark.Aside + " " + mark.Cleared)
		names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(listed, name) })
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the WAL archive refuses %s and any others in %s: compare each with the archive's, "+
		"which may be missing or cut short, put that right by hand, and then delete them", names[0], a.home.Path(AsideDir))}
}

// listAside gives the two lists of a mark.
func (r *arrears) listAside() (aside, cleared string) {
	var names []string
	for _, file := range r.aside {
		names = append(names, file.name)
	}
	if slices.Sort(names); time.Since(r.clearedAt) > clearedFor {
		r.cleared = nil
	}
	newest := func(names []string) string { return strings.Join(names[max(0, len(names)-maxListed):], " ") }
	return newest(names), newest(r.cleared)
}

// tidyAside forgets the files that the archive has taken after all, or that an operator has deleted.
func (r *arrears) tidyAside() (err error) {
	r.aside = slices.DeleteFunc(r.aside, func(file *owed) bool {
		if file.archived {
			err = errors.Join(err, r.a.home.RemoveAll(asidePath(file.name)))
		}
		kept, failed := r.a.home.Exists(asidePath(file.name))
		gone := failed == nil && !kept && !file.offered
		if gone {
			r.cleared, r.clearedAt = append(r.cleared, file.name), time.Now()
		}
		return gone
	})
	return err
}

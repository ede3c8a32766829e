package slots

import (
	"errors"
	"io/fs"
	"path/filepath"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// MappingsDir is where, beside a server's data, the mapping files are kept that its shard's slots need.
const MappingsDir = "mappings"

// Mappings are the files by which decoding follows catalog rows that VACUUM FULL has moved. Replay makes them,
// and a standby with no slot of its own soon removes them. So a follower keeps links to them in another directory.
type Mappings struct {
	home         *server.Home
	server, kept string
}

// InServer lists the server's own files.
func (m Mappings) InServer() ([]string, error) { return m.list(m.server, 0) }

// Kept lists the links.
func (m Mappings) Kept() ([]string, error) { return m.list(m.kept, 0) }

// EachRemoved gives out the kept files that the server has removed. A base backup or the log brings the others.
func (m Mappings) EachRemoved(give func(name string, content []byte) error) error {
	kept, unlisted := m.Kept()
	has, err := m.InServer()
	if err := errors.Join(unlisted, err); err != nil {
		return err
	}
	for _, name := range without(kept, has) {
		content, err := m.home.ReadFile(filepath.Join(m.kept, name))
		if err == nil {
			err = give(name, content)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // no slot needs one that has gone
			return err
		}
	}
	return nil
}

// list names the files in a directory that decoding from a position may need.
func (m Mappings) list(dir string, from wal.LSN) (names []string, err error) {
	files, err := fs.ReadDir(m.home.FS(), dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if server.MappingAt(file.Name()) < from {
			continue
		}
		// An empty file is not in the WAL yet, and may never be.
		if info, err := file.Info(); err == nil && info.Size() > 0 {
			names = append(names, file.Name())
		}
	}
	return names, err
}

func (m Mappings) has(name string) bool {
	_, unkept := m.home.Stat(filepath.Join(m.kept, name))
	_, unreplayed := m.home.Stat(filepath.Join(m.server, name))
	return unkept == nil || unreplayed == nil
}

// link gives one directory each file of another that a slot may need.
func (m Mappings) link(set *Set, from, to string) error {
	wanted, err := m.list(from, set.oldestWAL())
	if err != nil || len(wanted) == 0 {
		return err
	}
	has, err := m.list(to, 0)
	if wanted = without(wanted, has); err != nil || len(wanted) == 0 {
		return err
	}
	err = m.home.MkdirAll(to, 0o700)
	for _, name := range wanted {
		err = errors.Join(err, m.home.RemoveAll(filepath.Join(to, name)), m.home.Link(filepath.Join(from, name), filepath.Join(to, name)))
	}
	return errors.Join(err, m.home.Sync(to))
}

// Tend keeps the files that the slots need, and no others.
func (m Mappings) Tend(set *Set) error {
	kept, err := m.Kept()
	for _, name := range kept {
		if server.MappingAt(name) < set.oldestWAL() {
			err = errors.Join(err, m.home.Remove(filepath.Join(m.kept, name)))
		}
	}
	if set == nil {
		return err
	}
	return errors.Join(err, m.link(set, m.server, m.kept))
}

package restore

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"cellmend/internal/postgres/server"
)

const (
	// oldDir has what was a replica's current data before each restore, under that restore's term.
	oldDir = "before-restore"
	// trashDir has those while they are deleted.
	trashDir = "discarded"
)

// OldData is the data that restores and upgrades have replaced. It stays until an operator lets it go.
type OldData struct {
	Home *server.Home
	// moving is held to add to the folder, or to take it away.
	moving sync.Mutex
	kept   atomic.Bool
}

// Kept reports whether there is any. It does not wait.
func (o *OldData) Kept() bool { return o.kept.Load() }

// Before returns the directory of the data that the restore or the upgrade of a term replaced.
func (o *OldData) Before(term uint64) string {
	return filepath.Join(oldDir, strconv.FormatUint(term, 10))
}

// Replace puts the data of the restore of a term in the place of the current data, in one durable step, and keeps that.
// The new data first takes the name that the old will have, so that the old never has one that would be tidied away.
func (o *OldData) Replace(from, current string, term uint64) error {
	o.moving.Lock()
	defer o.moving.Unlock()
	home, kept := o.Home, o.Before(term)
	if present, err := home.Exists(current); !present {
		return errors.Join(err, home.Rename(from, current), home.Sync("."))
	}
	if err := errors.Join(home.MkdirAll(oldDir, 0o755), home.Rename(from, kept), home.Sync(oldDir), home.Sync(".")); err != nil {
		return err
	}
	if err := unix.Renameat2(unix.AT_FDCWD, home.Path(kept), unix.AT_FDCWD, home.Path(current), unix.RENAME_EXCHANGE); err != nil {
		return errors.Join(err, home.Rename(kept, from))
	}
	o.kept.Store(true)
	return errors.Join(home.Sync("."), home.Sync(oldDir))
}

// Tidy deletes what a crash has left of Replace or Discard. restoredIn returns the term of the last restore of the data in a directory.
func (o *OldData) Tidy(restoredIn func(dir string) uint64) error {
	o.moving.Lock()
	defer o.moving.Unlock()
	entries, _ := fs.ReadDir(o.Home.FS(), oldDir) // most replicas have none
	err := o.Home.RemoveAll(trashDir)
	for _, entry := range entries {
		if dir := filepath.Join(oldDir, entry.Name()); strconv.FormatUint(restoredIn(dir), 10) == entry.Name() {
			err = errors.Join(err, o.Home.RemoveAll(dir))
		} else {
			o.kept.Store(true)
		}
	}
	return err
}

// Discard deletes it all.
func (o *OldData) Discard() error {
	o.moving.Lock()
	defer o.moving.Unlock()
	err := o.Home.RemoveAll(trashDir)
	if err == nil {
		err = o.Home.Rename(oldDir, trashDir)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	o.kept.Store(false)
	return o.Home.RemoveAll(trashDir)
}

package server

import (
	"io/fs"
	"path/filepath"
)

// tablespacesDir holds a link for each tablespace. A primary may not write to it, so CREATE TABLESPACE fails there before it writes
// any WAL. That WAL would stop each standby whose machine lacks the directory, and no copy or rewind could be made.
const (
	tablespacesDir             = "pg_tblspc"
	closedMode     fs.FileMode = 0o500
)

// RefuseTablespaces makes CREATE TABLESPACE fail on a server that has left recovery, by the mode of its directory of tablespaces. A
// server that already has a tablespace is left able to drop it.
func (d *Dir) RefuseTablespaces(data string) error {
	dir := filepath.Join(data, tablespacesDir)
	if links, err := fs.ReadDir(d.FS(), dir); err != nil || len(links) > 0 {
		return err
	}
	return d.Chmod(dir, closedMode)
}

// allowTablespaces undoes RefuseTablespaces. Data needs that before it leaves its guard, and before it replays WAL, in which an
// earlier version's primary may have made a tablespace.
func (d *Dir) allowTablespaces(data string) error {
	dir := filepath.Join(data, tablespacesDir)
	if info, err := d.Lstat(dir); err != nil || info.Mode().Perm() != closedMode {
		return nil //nolint:nilerr // the server says what is missing
	}
	return d.Chmod(dir, 0o700)
}

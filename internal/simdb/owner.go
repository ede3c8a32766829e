package simdb

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"

	"cellmend/internal/command"
	"cellmend/internal/disk"
)

// ownerName is the file that says whose data a directory holds. Logs are matched by position
// alone, so another shard's, copied in by mistake, would otherwise be continued and served.
const ownerName = "owner"

// claim refuses another shard's directory, and marks one that is new or from before version 0.3.
func (l *log) claim() error {
	if l.Owner == "" {
		return nil
	}
	slot, owner, err := disk.OpenSlot(l.fs, filepath.Join(l.dir, ownerName))
	switch {
	case err != nil:
		return err
	case owner == nil:
		// A replica must start on a full disk too, and its next start marks the data.
		if err = slot.Store([]byte(l.Owner)); disk.IsFull(err) {
			err = nil
		}
	case string(owner) != l.Owner:
		err = corrupt("%s holds the data of %q, and this is a replica of %q", l.dir, owner, l.Owner)
	}
	return errors.Join(err, slot.Close())
}

// checkOwner refuses a key that names another shard, since no gateway or client would look for it here. One that is here already can be deleted.
func (db *DB) checkOwner(r *command.Request) error {
	name, named := command.Tag(r.Key)
	if !named || db.Owner == "" || r.Op == command.Del || string(name) == path.Base(db.Owner) {
		return nil
	}
	return fmt.Errorf("the key belongs to shard %.64q, and this is a replica of %s", name, path.Base(db.Owner))
}

package simdb

import (
	"errors"
	"path/filepath"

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

package simdb

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"path/filepath"

	"cellmend/api"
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

// checkOwner has a primary refuse another shard's key, since no gateway or client would look for it here. One that is here already can be deleted.
func (db *DB) checkOwner(r *command.Request) error {
	if db.Owner == "" {
		return nil
	}
	own, owner := path.Base(db.Owner), db.ownerOf(r.Key)
	if owner == "" || r.Op == command.Del && db.store.machine.get(r.Key).Found {
		return nil
	}
	return fmt.Errorf("the key belongs to %s, and this is a replica of %s: use the gateway, or begin the key with {@%[2]s}", owner, own)
}

// ownerOf says whose a key is, or returns "" if it is this shard's. A record that has no group does not say how keys are divided.
func (db *DB) ownerOf(key []byte) string {
	tag, named := command.Tag(key)
	if db.lead.origin == nil { // a term has one record
		db.lead.origin = cmp.Or(db.gate.Status().GetRecord().GetOrigin(), new(api.Origin))
	}
	origin := db.lead.origin
	switch slots := int(origin.GetSlots()); {
	case named && string(tag) != path.Base(db.Owner):
		return fmt.Sprintf("shard %.64q", tag)
	case named || origin.GetGroup() == "":
	case slots == 0:
		return "one of the shards of the fleet's first apply"
	case command.SlotOf(tag, slots) != int(origin.GetSlot()):
		return fmt.Sprint("the shard with slot ", command.SlotOf(tag, slots))
	}
	return ""
}

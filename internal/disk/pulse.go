package disk

import (
	"errors"
	"io/fs"
)

// PulseFile is the name of each file that is given to SyncByte. Replicas that share a process may then share that sync.
const PulseFile = "pulse"

// SyncByte writes one byte to a file, which it makes if need be, and syncs it. That shows whether a disk works. It needs the turn.
func SyncByte(on FS, path string) error {
	file, err := on.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = on.Create(path)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{1}, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

package home

import (
	"encoding/json"
	"errors"
	"fmt"

	"cellmend/internal/disk"
	"cellmend/internal/sched"
)

// Note is a small file of JSON, with a version and a checksum. Its methods are called without the turn.
type Note struct {
	Sched *sched.Real
	Disk  disk.FS
	Path  string
}

// Load leaves the value as it is if there is no file. It returns disk.ErrCorrupt if that is damaged.
func (n Note) Load(value any) (err error) {
	var content []byte
	stopped := n.Sched.Enter(func() { content, err = disk.ReadWhole(n.Disk, n.Path) })
	if err = errors.Join(stopped, err); err == nil && content != nil {
		err = json.Unmarshal(content, value)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", n.Path, err)
	}
	return nil
}

// Store replaces the file durably.
func (n Note) Store(value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	stopped := n.Sched.Enter(func() { err = disk.WriteWhole(n.Disk, n.Path, content) })
	return errors.Join(stopped, err)
}

package member

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"cellmend/internal/store/etcd"
)

// A founder's id follows from the configuration, and etcd shows that it has been used only some time after its first vote.
// So each empty disk gets a random name, and a founder remembers those of the others. Their ids are for those disks alone.

// founding is what a member keeps of its store's beginning. 0.2 kept none.
type founding struct {
	// Version and Checksum are those of the file. 0.3 wrote neither, and ignores both.
	Version  int    `json:",omitempty"`
	Checksum uint32 `json:",omitempty"`

	Disk string
	// Founders has the other members' disks, by their names, if this one founded the store.
	Founders map[string]string
	// Met has the disk that each other member had when this one first let it in.
	Met map[string]string
	// Life names the history that its data belongs to, once it knows that.
	Life string
	// LifeInBackup is the name that a restored member's data came with, which the new life must not keep.
	LifeInBackup string
}

const (
	foundingName    = "founding"
	foundingVersion = 1
)

// checksum covers the encoding of every other field.
func (f founding) checksum() uint32 {
	f.Checksum = 0
	content, _ := json.Marshal(f) // strings and maps of them always encode
	return crc32.ChecksumIEEE(content)
}

func decodeFounding(path string, content []byte) (f founding, err error) {
	switch err = json.Unmarshal(content, &f); {
	case err != nil:
	case f.Version > foundingVersion:
		return f, fmt.Errorf("%s: format version %d is unknown: this build reads version %d", path, f.Version, foundingVersion)
	case (f.Version > 0 || f.Checksum != 0) && f.Checksum != f.checksum():
		err = errors.New("it fails its checksum")
	}
	if err != nil {
		return f, fmt.Errorf("%s is damaged, and can be removed: %w", path, err)
	}
	return f, nil
}

func (m *member) foundingFile() string { return filepath.Join(m.dir(), foundingName) }

// readFounding names the disk first, if it has no name and is empty, or has just been restored by 0.2.
func (m *member) readFounding() (f founding, err error) {
	content, err := os.ReadFile(m.foundingFile())
	switch {
	case errors.Is(err, fs.ErrNotExist) && m.justRestored():
		f = founding{Disk: rand.Text(), Life: newLife}
		return f, f.write(m.dir())
	case errors.Is(err, fs.ErrNotExist) && m.hasData():
		return f, nil
	case errors.Is(err, fs.ErrNotExist):
		f.Disk = rand.Text()
		return f, f.write(m.dir())
	case err == nil:
		f, err = decodeFounding(m.foundingFile(), content)
		if !m.hasData() {
			f.Life, f.LifeInBackup, f.Met = "", "", nil
		}
	}
	return f, err
}

// amend changes what a running member keeps.
func (m *member) amend(door *peerDoor, change func(*founding)) error {
	return door.unlessEnded(func() error {
		f := *door.founded.Load()
		change(&f)
		err := f.write(m.dir())
		if err == nil {
			door.founded.Store(&f)
		}
		return err
	})
}

// unlessEnded makes a change to the member's directory, which belongs to whoever ran the member once that has ended.
func (d *peerDoor) unlessEnded(change func() error) error {
	d.amending.Lock()
	defer d.amending.Unlock()
	if d.ended {
		return http.ErrServerClosed
	}
	return change()
}

// end waits for a change that is under way. Closing the peer port does not wait for its handlers.
func (d *peerDoor) end() {
	d.amending.Lock()
	defer d.amending.Unlock()
	d.ended = true
}

func (f founding) write(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	f.Version = foundingVersion
	f.Checksum = f.checksum()
	path := filepath.Join(dir, foundingName)
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(f), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return errors.Join(etcd.SyncDir(dir), etcd.SyncDir(filepath.Dir(dir)))
}

package simdb

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"

	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/shard"
	"cellmend/internal/simdb/table"
)

// As a set of files, a whole copy has one for each frame's body, and their names put them in order.
//
// The order of items does not matter. So a frame of items ends at a key that its own hash chooses, and is named after its first.
// A change to the data then changes few files, and a copy that is interrupted finds most of them again, from any source.
const (
	// copyDir takes the files.
	copyDir = "copy"
	// The names of the frames before the items, of those, and of the frames after them begin with these.
	headPrefix, itemsPrefix, tailPrefix = "head-", "items-", "tail-"
	// usualItems is the mean length of a frame of items.
	usualItems = 128 << 10
)

// GiveCopy implements engine.Engine.
func (db *DB) GiveCopy() (engine.CopySource, error) {
	if db.damage != nil {
		return nil, db.damage
	}
	return &copySource{copyReader: db.newCopyReader()}, nil
}

type copySource struct {
	*copyReader
	// ready are files that have yet to be listed, and items the start of the next file of items.
	ready  []engine.CopyFile
	items  []byte
	frames uint64
}

func (c *copySource) Next() (file engine.CopyFile, err error) {
	for len(c.ready) == 0 {
		if c.ended {
			return file, engine.ErrEnd
		}
		if c.frame, err = c.nextFrame(); err != nil {
			return file, err
		}
		if c.take(c.frame[frameHeader:]); len(c.frame) >= snapshotFrame {
			c.db.s.Sleep(0) // writes wait while a frame is encoded
		}
	}
	file, c.ready = c.ready[0], c.ready[1:]
	return file, nil
}

func (c *copySource) take(body []byte) {
	if c.frames++; body[0] == kindItems {
		c.takeItems(body[1:])
		return
	}
	prefix := headPrefix
	if c.endItems(); c.image.ended {
		prefix = tailPrefix
	}
	c.add(numbered(prefix, c.frames), slices.Clone(body))
}

func (c *copySource) takeItems(records []byte) {
	for record := range table.Records(records) {
		if c.items == nil {
			c.items = []byte{kindItems}
		}
		c.items = append(c.items, record...)
		if len(c.items) >= fullFrame || int(crc32.ChecksumIEEE(table.Key(record))%usualItems) < len(record) {
			c.endItems()
		}
	}
}

func (c *copySource) endItems() {
	if c.items != nil {
		c.add(fmt.Sprintf("%s%.16x", itemsPrefix, sha256.Sum256(table.Key(c.items[1:]))), c.items)
		c.items = nil
	}
}

func (c *copySource) add(name string, body []byte) {
	c.ready = append(c.ready, engine.FileOf(name, body))
}

// Progress stays 0, since the next file is always ready.
func (*copySource) Progress() uint64 { return 0 }

// TakeCopy implements engine.Engine.
func (db *DB) TakeCopy() (engine.CopyTarget, error) {
	files := flatDir{db.fs, filepath.Join(db.dir, copyDir)}
	if err := db.fs.MkdirAll(files.dir); err != nil {
		return engine.CopyTarget{}, err
	}
	writer, err := db.newCopyWriter()
	return engine.CopyTarget{Installer: copyTarget{writer, files}, Incoming: files}, err
}

// DiscardCopy implements engine.Engine.
func (db *DB) DiscardCopy() error {
	if names, err := list(db.fs, db.dir); err != nil || !slices.Contains(names, copyDir) {
		return err
	}
	return db.fs.Remove(filepath.Join(db.dir, copyDir))
}

// copyTarget builds a store from the files, once they have all come.
type copyTarget struct {
	*copyWriter
	files flatDir
}

func (c copyTarget) Seal() (shard.Position, error) {
	files, err := c.files.List(".")
	if err != nil {
		return shard.Position{}, err
	}
	var frame []byte
	for _, file := range files {
		size := frameHeader + int(min(file.Size, maxFrame))
		frame = slices.Grow(frame[:0], size)[:size]
		if n := c.files.ReadAt(file.Name, frame[frameHeader:], 0); n == 0 || int64(n) != file.Size {
			return shard.Position{}, fmt.Errorf("the copy's %s can't be read", file.Name)
		}
		c.at.seal(frame)
		if err := c.take(frame); err != nil {
			return shard.Position{}, err
		}
		c.at.offset += int64(size)
	}
	return c.copyWriter.Seal()
}

func (c copyTarget) Finish() error {
	if err := c.copyWriter.Finish(); err != nil {
		return err
	}
	c.db.removeOthers([]string{copyDir}, copyDir)
	return nil
}

// flatDir is an engine.Tree with no directory in it.
type flatDir struct {
	fs  disk.FS
	dir string
}

func (d flatDir) path(name string) string { return filepath.Join(d.dir, name) }

func (d flatDir) ReadAt(name string, into []byte, offset int64) int {
	file, err := d.fs.Open(d.path(name))
	if err != nil {
		return 0
	}
	defer file.Close()
	n, _ := file.ReadAt(into, offset) // the count says enough
	return n
}

func (d flatDir) change(name string, change func(disk.File) error) error {
	file, err := d.fs.Open(d.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		file, err = d.fs.Create(d.path(name))
	}
	if err != nil {
		return err
	}
	return errors.Join(change(file), file.Close())
}

func (d flatDir) WriteAt(name string, data []byte, offset int64) error {
	return d.change(name, func(file disk.File) error {
		_, err := file.WriteAt(data, offset)
		return err
	})
}

func (d flatDir) Truncate(name string, size int64) error {
	return d.change(name, func(file disk.File) error { return file.Truncate(size) })
}

func (d flatDir) MakeDir(name string) error {
	return corrupt("a copy has no directory such as %q", name)
}

func (d flatDir) List(string) ([]engine.CopyFile, error) {
	names, err := list(d.fs, d.dir)
	files := make([]engine.CopyFile, len(names))
	for i := 0; i < len(names) && err == nil; i++ {
		files[i].Name = names[i]
		files[i].Size, err = d.fs.Size(d.path(names[i]))
	}
	return files, err
}

func (d flatDir) Remove(name string) error { return d.fs.Remove(d.path(name)) }

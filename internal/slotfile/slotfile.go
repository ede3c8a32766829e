// Package slotfile finds PostgreSQL's logical replication slots in a server's files.
// It is apart from the engine, since a host reads them for a replica that can't say.
package slotfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"strings"
)

// Dir is where, within a server's data, each slot has a directory.
const Dir = "pg_replslot"

// The head of a slot's state file, which is the same from version 15 to 18, as is all up to knownLength.
const (
	magic = 0x1051CA1

	checksumAt, summedFrom     = 4, 8
	nameAt, databaseAt         = 16, 80
	persistencyAt, knownLength = 84, 120

	persistent, ephemeral = 0, 1
)

func word(state []byte, at int) uint32 { return binary.NativeEndian.Uint32(state[at:]) }

func checksum(state []byte) uint32 {
	return crc32.Checksum(state[summedFrom:], crc32.MakeTable(crc32.Castagnoli))
}

// Check must pass before anything else is read from a state.
func Check(state []byte) error {
	if len(state) < knownLength || word(state, 0) != magic || word(state, checksumAt) != checksum(state) {
		return errors.New("a replication slot's state is damaged, or has an unknown format")
	}
	return nil
}

// Seal gives a state that has been edited its checksum.
func Seal(state []byte) { binary.NativeEndian.PutUint32(state[checksumAt:], checksum(state)) }

// Lasting reports whether the slot outlives the session that made it.
func Lasting(state []byte) bool { return word(state, persistencyAt) == persistent }

// Name is the slot's, and that of its directory.
func Name(state []byte) string {
	name, _, _ := bytes.Cut(state[nameAt:databaseAt], []byte{0})
	return string(name)
}

// Names keeps the order of the states.
func Names[State ~[]byte](states []State) (names []string) {
	for _, state := range states {
		names = append(names, Name(state))
	}
	return names
}

// Logical returns the states of the lasting logical slots in data, by name, and reports whether another is still being made.
func Logical[State ~[]byte](files fs.FS, data string) (slots []State, unfinished bool, err error) {
	entries, err := fs.ReadDir(files, filepath.Join(data, Dir))
	if err != nil {
		return nil, false, err
	}
	for _, entry := range entries {
		if !entry.IsDir() || strings.HasSuffix(entry.Name(), ".tmp") {
			continue
		}
		state, err := fs.ReadFile(files, filepath.Join(data, Dir, entry.Name(), "state"))
		if errors.Is(err, fs.ErrNotExist) {
			continue // it has just been dropped
		} else if err == nil {
			err = Check(state)
		}
		switch {
		case err != nil:
			return nil, false, fmt.Errorf("the slot %s: %w", entry.Name(), err)
		case word(state, databaseAt) == 0:
		case Lasting(state):
			slots = append(slots, state)
		case word(state, persistencyAt) == ephemeral:
			unfinished = true
		}
	}
	return slots, unfinished, nil
}

package server

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"cellmend/internal/postgres/wal"
)

// The directories, within a server's data, of what logical decoding needs beside the WAL.
const (
	SlotsDir     = "pg_replslot"
	SnapshotsDir = "pg_logical/snapshots"
	MappingsDir  = "pg_logical/mappings"
)

// CatalogSlot is the guard's physical slot that keeps old catalog rows from being vacuumed. It holds no WAL.
const CatalogSlot = "cellmend_catalog"

// The positions in a slot's state file, which are the same from version 15 to 18.
const (
	slotChecksumAt, slotSummedFrom, slotNameAt, slotDatabaseAt, slotPersistencyAt = 4, 8, 16, 80, 84
	slotCatalogXminAt, slotRestartAt, slotInvalidatedAt, slotConfirmedAt          = 92, 96, 104, 112
	slotTwoPhaseAt, slotPluginAt, slotKnownLength                                 = 120, 129, 193
)

// slotMagic begins a state file. A slot is ephemeral while it is being made, and then persistent, unless it is temporary.
const slotMagic, slotPersistent, slotEphemeral = 0x1051CA1, 0, 1

// SlotState is the content of a replication slot's state file. A server reads such files only as it starts.
type SlotState []byte

func (s SlotState) word(at int) uint32 { return binary.NativeEndian.Uint32(s[at:]) }
func (s SlotState) lsn(at int) wal.LSN { return wal.LSN(binary.NativeEndian.Uint64(s[at:])) }

// Check must pass before any other method is used.
func (s SlotState) Check() error {
	if len(s) < slotKnownLength || s.word(0) != slotMagic || s.word(slotChecksumAt) != s.checksum() {
		return errors.New("a replication slot's state is damaged, or has an unknown format")
	}
	return nil
}

func (s SlotState) checksum() uint32 {
	return crc32.Checksum(s[slotSummedFrom:], crc32.MakeTable(crc32.Castagnoli))
}

// lasting reports whether the slot outlives the session that made it.
func (s SlotState) lasting() bool { return s.word(slotPersistencyAt) == slotPersistent }

// Name returns the slot's name, which its directory has too.
func (s SlotState) Name() string { return unix.ByteSliceToString(s[slotNameAt:slotDatabaseAt]) }

// Plugin names a logical slot's output plugin.
func (s SlotState) Plugin() string { return unix.ByteSliceToString(s[slotPluginAt:slotKnownLength]) }

// Valid reports whether the slot can still be read. The server invalidates one that has lost what it needs.
func (s SlotState) Valid() bool { return s.Restart() != 0 && s.word(slotInvalidatedAt) == 0 }

// Restart is where decoding begins to read the WAL.
func (s SlotState) Restart() wal.LSN { return s.lsn(slotRestartAt) }

// Confirmed is how far the slot's consumer has acknowledged its changes.
func (s SlotState) Confirmed() wal.LSN { return s.lsn(slotConfirmedAt) }

// CatalogXmin is the oldest transaction whose view of the catalog decoding may need.
func (s SlotState) CatalogXmin() XID { return XID(s.word(slotCatalogXminAt)) }

// Advanced returns the state with a later confirmed position. An earlier one changes nothing.
func (s SlotState) Advanced(confirmed wal.LSN) SlotState {
	return s.edited(func(s SlotState) {
		binary.NativeEndian.PutUint64(s[slotConfirmedAt:], uint64(max(confirmed, s.Confirmed())))
	})
}

// Needing returns the state of a slot that needs the catalog only as a later transaction saw it. An earlier one changes nothing.
func (s SlotState) Needing(xmin XID) SlotState {
	if xmin == 0 || xmin.Since(s.CatalogXmin()) <= 0 {
		return s
	}
	return s.edited(func(s SlotState) { binary.NativeEndian.PutUint32(s[slotCatalogXminAt:], uint32(xmin)) })
}

// Invalidated returns the state of a slot that has lost its WAL. It holds nothing, and its consumer gets an error.
func (s SlotState) Invalidated() SlotState {
	return s.edited(func(s SlotState) {
		clear(s[slotCatalogXminAt:slotConfirmedAt])
		// Version 15 takes this for a position, and later ones for the cause: WAL was removed.
		binary.NativeEndian.PutUint32(s[slotInvalidatedAt:], 1)
	})
}

// unfinished says that the slot is still being made, and is to be a lasting one.
func (s SlotState) unfinished() bool { return s.word(slotPersistencyAt) == slotEphemeral }

func (s SlotState) edited(edit func(SlotState)) SlotState {
	s = bytes.Clone(s)
	edit(s)
	binary.NativeEndian.PutUint32(s[slotChecksumAt:], s.checksum())
	return s
}

// XID is a transaction's number, which wraps around.
type XID uint32

// Since is how many transactions x comes after another, and negative if it comes before.
func (x XID) Since(other XID) int { return int(int32(x - other)) }

// LogicalSlots returns the lasting logical slots in data, by name, and reports whether another is still being made.
func (d *Dir) LogicalSlots(data string) (slots []SlotState, unfinished bool, err error) {
	entries, err := fs.ReadDir(d.FS(), filepath.Join(data, SlotsDir))
	if err != nil {
		return nil, false, err
	}
	for _, entry := range entries {
		if !entry.IsDir() || strings.HasSuffix(entry.Name(), ".tmp") {
			continue
		}
		switch state, err := d.readSlot(data, entry.Name()); {
		case errors.Is(err, fs.ErrNotExist): // it has just been dropped
		case err != nil:
			return nil, false, fmt.Errorf("the slot %s: %w", entry.Name(), err)
		case state.word(slotDatabaseAt) == 0:
		case state.lasting():
			slots = append(slots, state)
		case state.unfinished():
			unfinished = true
		}
	}
	return slots, unfinished, nil
}

func (d *Dir) readSlot(data, name string) (SlotState, error) {
	state, err := d.ReadFile(filepath.Join(data, SlotsDir, name, "state"))
	if err != nil {
		return nil, err
	}
	return state, SlotState(state).Check()
}

// SlotID tells a slot from an earlier one of the same name, and from itself before it began to give prepared transactions.
type SlotID struct {
	Name string
	// These are its directory's. A file system may give an inode out again, or keep no time of birth, but hardly both.
	inode uint64
	born  unix.StatxTimestamp
	// twoPhase has whether it gives those, and from where.
	twoPhase [slotPluginAt - slotTwoPhaseAt]byte
}

// IdentifySlot gives only what the state has if there is no such slot.
func (d *Dir) IdentifySlot(data string, state SlotState) SlotID {
	var dir unix.Statx_t
	path := d.Path(filepath.Join(data, SlotsDir, state.Name()))
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_INO|unix.STATX_BTIME, &dir) // dir then stays empty
	return SlotID{Name: state.Name(), inode: dir.Ino, born: dir.Btime, twoPhase: [slotPluginAt - slotTwoPhaseAt]byte(state[slotTwoPhaseAt:])}
}

// PutSlot durably gives a stopped server's data a slot, in place of any of that name.
func (d *Dir) PutSlot(data string, state SlotState) error {
	// The server clears away a directory with this ending, whereas one with no state file stops it from starting.
	dir := filepath.Join(data, SlotsDir, state.Name())
	draft := dir + ".tmp"
	if err := d.MakeData(draft); err != nil {
		return err
	}
	if err := d.Put(filepath.Join(draft, "state"), state); err != nil {
		return err
	}
	return d.Replace(draft, dir)
}

// SnapshotAt returns the position of the decoding snapshot that a file of that name holds.
func SnapshotAt(name string) (at wal.LSN, ok bool) {
	var high, low uint32
	_, err := fmt.Sscanf(name, "%X-%X.snap", &high, &low)
	return wal.LSN(high)<<32 | wal.LSN(low), err == nil && strings.HasSuffix(name, ".snap")
}

// SnapshotXmin returns the oldest transaction that a decoding snapshot takes to be unfinished, or 0 if its file is too short.
func SnapshotXmin(content []byte) XID {
	// A header of 16 bytes, a state and a pointer come first, from version 15 to 18.
	const at = 16 + 2*strconv.IntSize/8
	if len(content) < at+4 {
		return 0
	}
	return XID(binary.NativeEndian.Uint32(content[at:]))
}

// MappingAt returns the position of the catalog rewrite that a mapping file of that name describes, or 0 for any other name.
func MappingAt(name string) wal.LSN {
	var database, table, high, low uint32
	if _, err := fmt.Sscanf(name, "map-%x-%x-%X_%X-", &database, &table, &high, &low); err != nil {
		return 0
	}
	return wal.LSN(high)<<32 | wal.LSN(low)
}

// MappingMaker returns the transaction that wrote a mapping file of that name.
func MappingMaker(name string) XID {
	maker, _ := strconv.ParseUint(name[strings.LastIndexByte(name, '-')+1:], 16, 32) // no transaction has the number 0
	return XID(maker)
}

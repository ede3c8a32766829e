package adopt

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// A shard's log begins at its old primary's last checkpoint, but a logical slot reads from further back, and can follow a
// failover only to a member that has that WAL. So each member's log begins with the segments that the slots still need.

// maxSlotWAL bounds those that go with a first chunk. A whole copy takes any number.
const maxSlotWAL = 256 << 20

// ErrLongSlotWAL means that they can only be sent with a whole copy.
var ErrLongSlotWAL = errors.New("the logical slots need too much WAL to send")

// SlotWAL is whole segments in a row, without the zeros at their ends. The last comes just before the segment of the checkpoint.
type SlotWAL [][]byte

// KeepSlotWAL copies into a new log's directory the segments that the slots in a stopped primary's data need from before its checkpoint.
func KeepSlotWAL(home *server.Home, data string, written, log wal.Files, checkpoint wal.LSN) error {
	slots, _, err := home.LogicalSlots(data)
	oldest := checkpoint
	for _, slot := range slots {
		if slot.Valid() {
			oldest = min(oldest, slot.Restart())
		}
	}
	for at := written.Size.Floor(checkpoint); err == nil && at > oldest; {
		at -= wal.LSN(written.Size)
		var content []byte
		if content, err = os.ReadFile(written.Path(at)); errors.Is(err, fs.ErrNotExist) {
			return nil // the slot was already unusable, or is on an earlier timeline, which blocks an adoption
		} else if err == nil {
			err = os.WriteFile(log.Path(at), content, 0o600)
		}
	}
	return err
}

// ReadSlotWAL returns what a log has from before the segment of its first checkpoint.
func ReadSlotWAL(log *wal.Log, checkpoint wal.LSN) (segments SlotWAL, err error) {
	size, total := wal.LSN(log.Size), 0
	for at := log.Start(); at+size <= checkpoint; at += size {
		content, err := log.Read(at, at+size)
		if err != nil || len(content) != int(size) {
			return nil, errors.Join(fmt.Errorf("reading %s", log.Path(at)), err)
		}
		content = bytes.Clone(wal.TrimZeros(content))
		if total += len(content); total > maxSlotWAL {
			return nil, ErrLongSlotWAL
		}
		segments = append(segments, content)
	}
	return segments, nil
}

// Keep writes the segments into a new log's directory.
func (s SlotWAL) Keep(log wal.Files, checkpoint wal.LSN) error {
	at, size := log.Size.Floor(checkpoint), wal.LSN(log.Size)
	for _, content := range slices.Backward(s) {
		if len(content) > int(size) || at < size {
			return errors.New("the WAL for the logical slots does not fit before the checkpoint")
		}
		at -= size
		if err := os.WriteFile(log.Path(at), slices.Concat(content, make([]byte, int(size)-len(content))), 0o600); err != nil {
			return err
		}
	}
	return nil
}

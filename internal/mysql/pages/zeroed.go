package pages

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"cellmend/internal/sched"
)

// blanks are the pages of a table's file that hold nothing. A page of zeros passes every checksum, since a file grows by such pages.
// It is damage only if the file's own map has it in use, and the server has no write of it still to make.
type blanks struct {
	space uint32
	// zeroed have only zeros, and rowless are pages of an index with no rows.
	zeroed, rowless []int64
	// mapped is the last change to the map by which they are in use.
	mapped uint64
}

func isZeroed(page []byte) bool {
	return !slices.ContainsFunc(page, func(b byte) bool { return b != 0 })
}

func (b *blanks) note(first int64, pages [][]byte) {
	const spatialIndex, index, rowsAt = 17854, 17855, 54
	for i, page := range pages {
		if kind := binary.BigEndian.Uint16(page[typeAt:]); isZeroed(page) {
			b.zeroed = append(b.zeroed, first+int64(i))
		} else if (kind == index || kind == spatialIndex) && binary.BigEndian.Uint16(page[rowsAt:]) == 0 {
			b.rowless = append(b.rowless, first+int64(i))
		}
	}
}

// keepUsed leaves out the pages that are free.
func (b *blanks) keepUsed(t *tablespace) (err error) {
	// A page of the map describes as many pages as it has bytes, from itself on.
	part, partAt := make([]byte, t.pageBytes), int64(-1)
	free := func(page int64) bool {
		if first := page - page%t.pageBytes; first != partAt {
			if partAt, err = first, errors.Join(err, t.readPage(first, part)); corrupt(part) {
				clear(part)
			}
		}
		if !inUse(part, int(page-partAt)) {
			return true
		}
		b.mapped = max(b.mapped, t.changeIn(partAt, part))
		return false
	}
	b.zeroed, b.rowless = slices.DeleteFunc(b.zeroed, free), slices.DeleteFunc(b.rowless, free)
	return err
}

// inUse reads a page of the map, which has an entry for each extent, with two bits for each page of that.
func inUse(part []byte, page int) bool {
	const firstPart, laterPart, entriesAt, stateAt, bitsAt, whollyFree = 8, 9, 150, 20, 24, 1
	if kind := binary.BigEndian.Uint16(part[typeAt:]); kind != firstPart && kind != laterPart {
		return false
	}
	extent := max(64, 1<<20/len(part))
	entry, within := part[entriesAt+page/extent*(bitsAt+extent/4):], page%extent
	return binary.BigEndian.Uint32(entry[stateAt:]) > whollyFree && entry[bitsAt+within/4]>>(within%4*2)&1 == 0
}

// readPage gives zeros beyond the file's end.
func (t *tablespace) readPage(page int64, into []byte) error {
	clear(into)
	if _, err := t.ReadAt(into, page*t.pageBytes); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// doubtful is false while an index has no rows. Its build may be under way or have failed, and a build's pages go round the redo log.
func (b *blanks) doubtful() bool { return len(b.zeroed) > 0 && len(b.rowless) == 0 }

// judgeBlanks reads a file again, once the checkpoint shows that the server has written every page which was in use at the first reading.
func (k *Keeper) judgeBlanks(ctx context.Context, name string, first blanks, buffer []byte) error {
	if err := k.awaitCheckpoint(ctx, first.mapped); err != nil {
		return err
	}
	second, err := k.scrubFile(ctx, name, buffer)
	if err != nil || second.space != first.space || !second.doubtful() {
		return err
	}
	for _, page := range second.zeroed {
		if _, twice := slices.BinarySearch(first.zeroed, page); twice {
			return k.judgeZeroed(ctx, name, first.space, page)
		}
	}
	return nil
}

// judgeZeroed takes a last look, since a build may have ended while the file was read.
func (k *Keeper) judgeZeroed(ctx context.Context, name string, space uint32, page int64) error {
	if !sched.Rest(ctx, scrubTries*scrubRest) {
		return ctx.Err()
	}
	t, err := openTablespace(filepath.Join(k.data, name))
	if err != nil {
		return err
	}
	defer t.Close()
	last, content := blanks{zeroed: []int64{page}}, make([]byte, t.pageBytes)
	if err := errors.Join(last.keepUsed(t), t.readPage(page, content)); err != nil || t.id != space || !last.doubtful() || !isZeroed(content) {
		return err
	}
	return damage(name, fmt.Sprintf("has only zeros in page %d, which is in use", page))
}

func (k *Keeper) awaitCheckpoint(ctx context.Context, position uint64) (err error) {
	for {
		var reached bool
		k.locked(func() {
			err = k.follow()
			reached = k.checkpoint >= position
		})
		if err != nil || reached {
			return err
		}
		if !sched.Rest(ctx, scrubTries*scrubRest) {
			return ctx.Err()
		}
	}
}

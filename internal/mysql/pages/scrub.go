package pages

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

const (
	// A scrub rests after each scrubBytes, and so reads about 10 MB a second.
	scrubBytes, scrubRest = 1 << 20, 100 * time.Millisecond
	// A page that fails is read again this often, since the server may be writing it.
	scrubTries = 20
	// typeAt is where a page says what kind it is.
	typeAt = 24
)

// Scrub reads every page in the data directory, which the server does only when a query needs one.
// It returns server.ErrDamaged at the first that fails its checksum, has been zeroed, or is older than the ledger has it.
// It passes over compressed pages. It also learns the last changed pages of a file for which the Keeper has not seen the redo log.
func (k *Keeper) Scrub(ctx context.Context) error {
	buffer := make([]byte, scrubBytes)
	doubted := map[string]blanks{}
	for _, name := range tablespaces(k.data) {
		found, err := k.scrubFile(ctx, name, buffer)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err == nil && filepath.Ext(name) == ".ibd" && found.doubtful() {
			doubted[name] = found
		}
	}
	for name, found := range doubted {
		if err := k.judgeBlanks(ctx, name, found, buffer); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return k.Store()
}

// learn takes sound pages from a file. Only those from before the checkpoint are sure to be on its disk.
// It returns the numbers of any that seem older than the ledger has them.
func (k *Keeper) learn(t *tablespace, first int64, pages [][]byte) (older []uint32) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i, content := range pages {
		page, at := uint32(first)+uint32(i), t.changeIn(first+int64(i), content)
		if at < k.Ledger[t.id][page] {
			older = append(older, page)
		} else if at != 0 && at <= k.checkpoint {
			k.add(t.id, change{page, at})
			k.unstored = true
		}
	}
	k.Ledger.trim()
	return older
}

func (k *Keeper) scrubFile(ctx context.Context, name string, buffer []byte) (found blanks, _ error) {
	t, err := openTablespace(filepath.Join(k.data, name))
	if err != nil {
		return found, err
	}
	defer t.Close()
	found.space = t.id
	// Only a page that fails in the same way each time is damaged.
	var suspect []byte
	for at, tries := int64(0), 0; at < t.info.Size() && t.begun(name) && !t.compressed; {
		n, err := t.ReadAt(buffer, at)
		if err != nil && !errors.Is(err, io.EOF) {
			return found, err
		}
		_ = unix.Fadvise(int(t.Fd()), at, scrubBytes, unix.FADV_DONTNEED) // Without it the pages only stay cached.
		pages := slices.Collect(slices.Chunk(buffer[:n-n%int(t.pageBytes)], int(t.pageBytes)))
		switch bad := slices.IndexFunc(pages, corrupt); {
		case bad < 0:
			if err := k.sweepPages(name, k.learn(t, at/t.pageBytes, pages)); err != nil {
				return found, err
			}
			found.note(at/t.pageBytes, pages)
			at, tries = at+scrubBytes, 0
		case !slices.Equal(pages[bad], suspect):
			suspect, tries = slices.Clone(pages[bad]), 0
		case tries >= scrubTries:
			return found, damage(name, fmt.Sprint("has a wrong checksum in page ", at/t.pageBytes+int64(bad)))
		default:
			tries++
		}
		if !sched.Rest(ctx, scrubRest) {
			return found, ctx.Err()
		}
	}
	err = found.keepUsed(t)
	return found, err
}

// corrupt knows only the usual checksum, which stands at both ends of a page. The older kinds have two different ones, or a constant.
func corrupt(page []byte) bool {
	const unsummedAt, bodyAt, trailerBytes, noChecksum = 26, 38, 8, 0xdeadbeef
	const firstTransformed, lastTransformed = 14, 17
	order, trailer := binary.BigEndian, page[len(page)-trailerBytes:]
	if kind := order.Uint16(page[typeAt:]); kind >= firstTransformed && kind <= lastTransformed {
		return false
	}
	table := crc32.MakeTable(crc32.Castagnoli)
	sum := crc32.Checksum(page[numberAt:unsummedAt], table) ^ crc32.Checksum(page[bodyAt:len(page)-trailerBytes], table)
	switch first, second := order.Uint32(page), order.Uint32(trailer); {
	case uint32(order.Uint64(page[changeAt:])) != order.Uint32(trailer[4:]):
		return true
	case first != second || first == noChecksum || order.Uint64(page[changeAt:]) == 0:
		return false
	default:
		return first != sum
	}
}

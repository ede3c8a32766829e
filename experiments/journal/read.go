package journal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"cellmend/internal/disk"
)

// A journal's generations take turns in two files. A generation's last batch seals it: with that batch, its
// file has every piece that is still needed, and so the other file may be written over.
func pathOf(dir string, generation uint64) string {
	return filepath.Join(dir, fmt.Sprint("journal-", generation%2))
}

// held is the piece of a replica's latest stream that may not be in its own log.
type held struct {
	stream uint64
	Piece
	// since is the generation that has the piece's first bytes.
	since uint64
}

// pieces is by replica.
type pieces map[string]*held

// add takes the next record, which is in the given generation.
func (all pieces) add(r *record, generation uint64) {
	h := all[string(r.replica)]
	if h == nil {
		h = new(held)
		all[string(r.replica)] = h
	}
	// One that continues nothing lost its beginning with a file that was written over, and a fresh one follows it.
	if r.fresh || r.stream != h.stream || r.File != h.File || r.Offset != h.End() {
		*h = held{r.stream, Piece{r.File, r.Offset, h.Data[:0]}, generation}
	}
	if h.Data = append(h.Data, r.Data...); len(h.Data) == 0 {
		h.Data = nil
	}
}

// of returns a stream's piece, which is empty if there is none.
func (all pieces) of(replica string, stream uint64) Piece {
	if h := all[replica]; h != nil && h.stream == stream {
		return h.Piece
	}
	return Piece{}
}

// contents is what a journal's files hold.
type contents struct {
	// generation is the newest, whose batches reach end.
	generation
	end    int64
	sealed bool
	pieces pieces
}

// isLost tells a journal that is missing or damaged from one that can't be read for now.
func isLost(err error) bool { return errors.Is(err, disk.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) }

func read(fsys disk.FS, dir string) (*contents, error) {
	var files [2]scanned
	for i := range files {
		content, err := readFile(fsys, pathOf(dir, uint64(i)))
		if err == nil {
			files[i], err = scan(content)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", pathOf(dir, uint64(i)), err)
		}
	}
	newer, older := &files[0], &files[1]
	if older.number > newer.number {
		newer, older = older, newer
	}
	needed := []*scanned{older, newer}
	switch {
	case newer.end == 0 || newer != &files[newer.number%2] || newer.begunAfter(newer.end, newer.generation):
		return nil, corrupt("the journal in %s has a bad batch", dir)
	case newer.sealed && older.begunAfter(0, generation{newer.journal, newer.number + 1}):
		return nil, corrupt("the journal in %s has a bad batch at the start of its newest file", dir)
	case newer.sealed:
		needed = needed[1:]
	case !older.sealed || older.generation != generation{newer.journal, newer.number - 1}:
		return nil, corrupt("the journal in %s has lost part of its older file", dir)
	}
	c := &contents{newer.generation, newer.end, newer.sealed, pieces{}}
	for _, file := range needed {
		for _, batch := range file.batches {
			for len(batch) > 0 {
				var r record
				var ok bool
				if batch, ok = r.read(batch); !ok {
					return nil, corrupt("the journal in %s has a malformed record", dir)
				}
				c.pieces.add(&r, file.number)
			}
		}
	}
	return c, nil
}

func readFile(fsys disk.FS, path string) ([]byte, error) {
	file, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	content := make([]byte, size)
	if err == nil && size > 0 {
		_, err = file.ReadAt(content, 0)
	}
	return content, errors.Join(err, file.Close())
}

// readWhileWritten is read for a process other than the writer, which may or may not be at work.
// It reads again until the files have stood still for a whole reading.
func readWhileWritten(fsys disk.FS, dir string) (*contents, error) {
	for range 3 {
		before := stamps(fsys, dir)
		c, err := read(fsys, dir)
		if stamps(fsys, dir) == before {
			return c, err
		}
	}
	return nil, fmt.Errorf("the journal in %s keeps changing, and its host does not answer", dir)
}

// stamps has a zero for a file that is missing.
func stamps(fsys disk.FS, dir string) (both [2]disk.Stamp) {
	for i := range both {
		both[i], _ = fsys.Stamp(pathOf(dir, uint64(i)))
	}
	return both
}
